"""A `provision` that is killed at any change of a file loses neither a run nor a category key."""

import os
import shutil
from itertools import count

import pytest

from fallowmere.config import load_node
from fallowmere.toml_files import encode_toml, read_toml
from tests.lifecycle.stored_deployments import StoredDeployment
from tests.support.commands import invoke_command, run_command


class KilledError(Exception):
    pass


def kill_at_change(monkeypatch, change_index):
    """Make every rename and deletion from the one with `change_index` on fail, as after a kill."""
    change_indices = count()

    def wrap_function(function):
        def call_unless_killed(*arguments, **options):
            if next(change_indices) >= change_index:
                raise KilledError
            return function(*arguments, **options)

        return call_unless_killed

    for name in ("replace", "unlink"):
        monkeypatch.setattr(os, name, wrap_function(getattr(os, name)))


@pytest.mark.parametrize("commit", ["9d71605", "bf1bf5d"])
async def test_first_provision_after_an_upgrade_can_be_killed_and_undone(tmp_path, monkeypatch, commit):
    with StoredDeployment(tmp_path, commit, "mid_run") as deployment:
        await deployment.restore_stage()
    output, bundle = deployment.output_directory, deployment.output_directory / "bundles" / "bank-a"
    node = load_node(bundle)
    expected_id, expected_key = node.run.get_spec().id, node.load_category_key()
    # The fixture's banks have a seeded key, and not the one that `restore_stage` generated.
    (output / "authority" / "category-key-fingerprint.txt").write_text(f"{expected_key.fingerprint:08x}\n")
    backup = shutil.copytree(output, tmp_path / "backup")
    # Another seed after a bank has left replaces the key.
    mistake = read_toml(tmp_path / "run.toml") | {"banks": ["bank-a"], "training": {"seed": 1}}
    (tmp_path / "mistake.toml").write_bytes(encode_toml(mistake))
    for change_index in count():
        shutil.rmtree(output)
        shutil.copytree(backup, output)
        with monkeypatch.context() as patches:
            kill_at_change(patches, change_index)
            try:
                result = invoke_command("provision", tmp_path / "mistake.toml", "--output", output)
            except KilledError:
                result = None
        is_complete = result is not None and result.exit_code == 0
        assert not is_complete or load_node(bundle).load_category_key() != expected_key
        run_command("provision", tmp_path / "run.toml", "--output", output)
        specs = [load_node(path).run.get_spec() for path in output.glob("bundles/*")]
        assert {(spec.id, spec.key_fingerprint) for spec in specs} == {
            (expected_id, expected_key.fingerprint)
        }
        for bank in deployment.banks:
            assert load_node(bundle.with_name(bank)).load_category_key() == expected_key, change_index
        if is_complete:
            break
    assert change_index > 10
