"""A run of an earlier release gets a spec only if the bundle describes it.

For each release, fixtures/unfinished_warm_starts.tar.xz has rounds 0 to 2 of a warm start that its `simulate`
ran, the state of round 0, and the encoders of two of its exports: the parent and the round after that.
"""

import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fallowmere.config import load_run
from fallowmere.coordinator.run_store import encode_changes
from fallowmere.coordinator.stored_run import StoredRunCheck
from fallowmere.errors import InputError
from fallowmere.replication.commit_log import read_commits
from fallowmere.runs.lifecycle import import_run
from fallowmere.runs.state import ServiceState
from tests.support.records import create_record
from tests.support.stored_runs import extract_fixture


class StoredReplica:
    def __init__(self, directory):
        self.records = read_commits(directory)[0]
        self.keys = {}
        self._blobs = {self.records[0].state: (directory / "initial-state.bin").read_bytes()}

    async def get_record(self, stream, round_number):
        return self.records[round_number]

    async def get_blob(self, digest):
        return self._blobs[digest]

    async def read_prefix(self, prefix):
        return self.keys

    def is_committed_blob(self, digest):
        return digest in self._blobs


@pytest.fixture(params=["8a9433c", "9d71605"])
def directory(request, tmp_path, monkeypatch):
    extract_fixture("unfinished_warm_starts", tmp_path)
    monkeypatch.chdir(tmp_path / request.param)
    return tmp_path / request.param


async def check_run(directory, replica, warm_start, **changes):
    run = load_run(directory / "run.toml")
    run = replace(run, training=replace(run.training, warm_start=warm_start), **changes)
    check = StoredRunCheck(SimpleNamespace(run=run, state_directory=directory), replica)
    await check.check_head(replica.records[-1])
    assert check.is_confirmed
    return await check.create_identity(replica.records[-1])


async def test_unfinished_run_is_refused_for_another_warm_start(directory):
    replica = StoredReplica(directory)
    await check_run(directory, replica, "parent.safetensors")
    with pytest.raises(InputError, match=r"round 0 has another model than the file 'other\.safetensors'"):
        await check_run(directory, replica, "other.safetensors")
    with pytest.raises(InputError, match="warm_start was set, and is now unset"):
        await check_run(directory, replica, None)


async def test_imported_run_is_refused_under_another_name(directory):
    replica = StoredReplica(directory)
    identity = await check_run(directory, replica, "parent.safetensors")
    replica.keys = encode_changes(ServiceState(), import_run(identity.spec, replica.records[-1], ""))[0]
    await check_run(directory, replica, "parent.safetensors")
    with pytest.raises(InputError, match='name was "default" and is now "card-fraud"'):
        await check_run(directory, replica, "parent.safetensors", name="card-fraud")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="docs/known-issues.md")
async def test_unfinished_run_is_refused_for_another_warm_start_that_the_coordinator_lacks(directory):
    with pytest.raises(InputError, match="warm_start"):
        await check_run(directory, StoredReplica(directory), "absent.safetensors")


@pytest.mark.parametrize("later_round_count", [0, 1, 6])
async def test_committed_spec_replaces_the_comparison_of_files(directory, later_round_count):
    replica = StoredReplica(directory)
    identity = await check_run(directory, replica, "parent.safetensors")
    for spec in (identity.spec, *[""] * later_round_count):
        replica.records.append(
            create_record(replica.records[-1], 2, "state", spec_id=identity.spec_id, spec=spec)
        )
    shutil.copy("other.safetensors", "parent.safetensors")
    await check_run(directory, replica, "parent.safetensors")
    with pytest.raises(InputError, match=r'warm_start was "parent\.safetensors" and is now "absent"'):
        await check_run(directory, replica, "absent")
