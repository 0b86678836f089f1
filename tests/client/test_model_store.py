"""A following client's exports and state directory, over many versions."""

import os
import threading

import pytest
from msgspec.structs import replace

from fallowmere.client import retention
from fallowmere.client.bank_run import store_run
from fallowmere.client.model_store import MAX_EXPORT_COUNT, ModelStore, VersionRecord
from fallowmere.config import load_node
from fallowmere.errors import InputError
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.runs.catalog import Catalog, CatalogModel, CatalogRun, CatalogVersion
from fallowmere.runs.spec import encode_spec
from fallowmere.runs.status import RunStatus
from tests.support.bundles import create_run

FILE_NAMES = ("model.safetensors", "model.onnx")
DIGEST = 64 * "0"


def create_record(number):
    return VersionRecord(name="default", number=number, run="run", model=f"model {number}", bank="bank-a")


def install_version(store, number):
    directory = store.create_staging_directory()
    for name in FILE_NAMES:
        (directory / name).write_text(str(number))
    store.switch_current(version := store.add_version(create_record(number)))
    return version


def test_current_is_a_whole_export_during_every_switch(tmp_path):
    store, is_done, contents = ModelStore(tmp_path, "default"), threading.Event(), []
    versions = [install_version(store, number) for number in (1, 2)]

    def switch_versions():
        for version in 100 * versions:
            store.switch_current(version)
        is_done.set()

    threading.Thread(target=switch_versions).start()
    while not is_done.is_set():
        directory = store.current_path.resolve(strict=True)
        contents.append(tuple((directory / name).read_text() for name in FILE_NAMES))
    assert set(contents) == {("1", "1"), ("2", "2")}


def test_year_of_versions_keeps_those_that_were_current_most_recently(tmp_path):
    store = ModelStore(tmp_path, "default")
    for number in range(1, 366):
        install_version(store, number)
        if number % 5 == 0:
            store.switch_current(store.find_version(create_record(1)))
    assert [version.record.number for version in store.list_versions()] == [1, *range(365, 356, -1)]
    assert len(list(tmp_path.glob("default/versions/*"))) == MAX_EXPORT_COUNT


@pytest.mark.parametrize("changes", [{"model": "that of a restored deployment"}, {"bank": "bank-b"}])
def test_number_alone_does_not_identify_a_version(tmp_path, changes):
    install_version(store := ModelStore(tmp_path, "default"), 1)
    assert store.find_version(replace(create_record(1), **changes)) is None


@pytest.mark.parametrize("name", [*FILE_NAMES, "version.json"])
def test_damaged_export_is_not_restored_and_is_repaired_in_place(tmp_path, name):
    version = install_version(store := ModelStore(tmp_path, "default"), 1)
    (version.directory / name).write_text("2")
    assert store.find_version(create_record(1)) is None
    assert install_version(store, 1) == version == store.find_version(create_record(1))


def test_directory_of_the_user_at_current_is_not_replaced(tmp_path):
    store = ModelStore(tmp_path, "default")
    store.current_path.mkdir(parents=True)
    (store.current_path / "notes.txt").touch()
    with pytest.raises(InputError, match="move it away"):
        install_version(store, 1)
    assert (store.current_path / "notes.txt").exists()


def test_files_of_earlier_runs_are_bounded_and_evidence_is_kept(tmp_path, monkeypatch):
    monkeypatch.setattr(retention, "MAX_UNLISTED_RUN_COUNT", 2)
    provision(create_run(), tmp_path)
    node, runs = load_node(get_bundle_directory(tmp_path, "bank-a")), []
    for index in range(10):
        schema = replace(node.run.schema, numeric=(f"column {index}",))
        spec = replace(node.run.get_spec(), id=f"{index:016x}", schema=schema)
        runs.append(run := store_run(node, spec.id, encode_spec(spec).encode()))
        (run.directory / ("payloads" if index == 3 else "model.bin")).touch()
        run.cache_directory.mkdir(parents=True)
        for path in (run.directory, run.cache_directory):
            os.utime(path, (index, index))
    paused = CatalogRun(id=runs[0].id, name="a", status=RunStatus.PAUSED, spec_digest=DIGEST, stream="")
    versions = tuple(
        CatalogVersion(
            number=index, run=runs[index].id, stream="", round=1, spec_digest=DIGEST, model_digest=DIGEST
        )
        for index in (1, 2)
    )
    catalog = Catalog(runs=(paused,), models=(CatalogModel(name="a", current=1, versions=versions),))
    retention.delete_unused_files(node, catalog, runs[:3], [runs[4].cache_directory])

    def list_indices(get_path):
        return [index for index, run in enumerate(runs) if get_path(run).exists()]

    assert list_indices(lambda run: run.directory) == [0, 1, 2, 3, 8, 9]
    assert list_indices(lambda run: run.directory / "model.bin") == [0, 1]
    assert list_indices(lambda run: run.cache_directory) == [0, 1, 4, 7, 8, 9]
