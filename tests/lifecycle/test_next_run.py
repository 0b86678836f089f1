"""The state of one run is never taken for that of the next, and an extended run stays the same run."""

from datetime import datetime
from importlib.metadata import version

import pytest
from msgspec.structs import replace

from fallowmere.config import load_run
from fallowmere.privacy.keys import read_category_key
from fallowmere.runs.spec import find_committed_spec
from fallowmere.training.tensor_files import read_tensor_file
from tests.support.consortium import Consortium


async def finish_first_run(consortium, round_count=3):
    await consortium.provision_run(round_count)
    await consortium.finish_run(*consortium.banks)


async def test_coordinators_that_are_emptied_in_turn_do_not_deliver_the_earlier_run(tmp_path, data_directory):
    with Consortium(tmp_path, data_directory, coordinator_count=3) as consortium:
        await finish_first_run(consortium)
        first_records = consortium.list_commits()
        await consortium.provision_run(3, warm_start=await consortium.export_warm_start())
        for replica in consortium.coordinators:
            await consortium.wait_until(consortium.are_replicas_serving)
            await consortium.stop_members(replica.name)
            consortium.delete_state(replica.name)
            consortium.start_members(replica.name)
        await consortium.wait_until(consortium.are_replicas_serving)
        for replica in consortium.coordinators:
            await consortium.wait_until(lambda: "warm_start" in consortium.read_output(replica.name))  # noqa: B023
            assert not consortium.list_events(replica.name, "term_started")
        exit_code, status = await consortium.fetch_status()
        assert (exit_code, status["state"]) == (1, "no_leader")
        assert "training.warm_start was unset" in status["explanation"]
        assert consortium.list_commits() == first_records


async def test_bank_that_starts_before_the_servers_refuses_the_earlier_model(consortium):
    await finish_first_run(consortium)
    await consortium.provision_run(3, warm_start=await consortium.export_warm_start())
    bank = consortium.banks[0]
    consortium.delete_state(bank)
    consortium.start_members(bank)
    assert await consortium.wait_for_exit(bank) == [2]
    assert "finished another run" in consortium.read_output(bank)
    assert not (consortium.get_state_directory(bank) / "model.bin").exists()
    assert (await consortium.fetch_status())[1]["state"] == "no_leader"

    await consortium.stop_members(*consortium.servers)
    coordinator = consortium.servers[0]
    consortium.start_members(coordinator)
    assert await consortium.wait_for_exit(coordinator) == [2]
    assert "training.warm_start was unset" in consortium.read_output(coordinator)


@pytest.mark.parametrize("is_renamed", [False, True], ids=["warm_start", "name"])
async def test_bank_with_the_next_bundle_neither_joins_nor_exports_the_unfinished_run(consortium, is_renamed):
    await consortium.provision_run(10**6)
    late_bank, *banks = consortium.banks
    consortium.start_members(*consortium.servers, *banks)
    await consortium.wait_until(lambda: len(consortium.list_commits()) > 2)
    await consortium.stop_members(*banks)
    run = load_run(consortium.directory / "run.toml")
    training = (
        run.training if is_renamed else replace(run.training, warm_start=await consortium.export_warm_start())
    )
    await consortium.provision(
        name="challenger" if is_renamed else run.name, banks=run.banks, schema=run.schema, training=training
    )
    consortium.copy_bundle(late_bank)
    consortium.start_members(late_bank)
    assert await consortium.wait_for_exit(late_bank) == [2]
    records = consortium.list_commits()
    assert {record.spec_id for record in records} == {find_committed_spec(records[:1]).id, run.get_spec().id}
    expected_message = f"the servers have another run, {records[0].spec_id}"
    assert expected_message in consortium.read_output(late_bank)
    assert not consortium.list_events(late_bank, "payload_computed")
    assert expected_message in (await consortium.export_model(late_bank))[1]

    # The refusal has not bound the bank's state directory to the earlier run.
    await consortium.provision_run(len(records) + 1)
    await consortium.stop_members(*consortium.servers)
    await consortium.finish_run(late_bank, banks[0])


async def test_state_of_an_earlier_run_with_equal_settings_is_refused(consortium):
    await finish_first_run(consortium, 4)
    old_bank, *banks = consortium.banks
    run_ids = {consortium.list_commits()[0].run_id}
    for round_count in (2, 6):
        await consortium.stop_members(*consortium.servers)
        consortium.delete_state(*consortium.servers, *banks)
        await consortium.provision_run(round_count)
        await consortium.finish_run(*banks)
        run_ids |= {record.run_id for record in consortium.list_commits()}
        consortium.start_members(old_bank)
        assert await consortium.wait_for_exit(old_bank) == [2]
        assert "belongs to another run" in consortium.read_output(old_bank).splitlines()[-1]
        exit_code, output = await consortium.export_model(old_bank)
        assert exit_code != 0
        assert "belongs to another run" in output
    assert len(run_ids) == 3
    assert "Exported round 4" in (await consortium.export_model(old_bank, "--round", 4))[1]


async def test_exports_name_the_committed_run_parent_and_time(consortium):
    async def export_metadata(name, *options):
        exit_code, output = await consortium.export_model(name, *options)
        assert exit_code == 0, output
        return read_tensor_file(consortium.directory / "export" / "model.safetensors").metadata

    await finish_first_run(consortium)
    coordinator, bank = consortium.servers[0], consortium.banks[0]
    parent = await export_metadata(coordinator)
    assert (parent["parent_digest"], parent["release"]) == ("", version("fallowmere"))
    path = await consortium.export_warm_start()
    await consortium.stop_members(*consortium.servers)
    consortium.delete_state(*consortium.servers, *consortium.banks)
    await consortium.provision_run(3, warm_start=path)
    await consortium.finish_run(*consortium.banks)
    # The bundles now have the digest of a file that the run did not begin from.
    await consortium.export_warm_start()
    await consortium.provision_run(3, warm_start=path)
    await consortium.stop_members(*consortium.servers)
    await consortium.finish_run(bank)
    record = consortium.list_commits()[-1]
    for arguments in ((coordinator,), (bank,), (bank, "--round", 3)):
        metadata = await export_metadata(*arguments)
        assert parent["run_id"] != metadata["run_id"] == record.spec_id
        assert (metadata["run_name"], metadata["parent_digest"]) == ("default", parent["tensor_digest"])
        assert datetime.fromisoformat(metadata["committed_at"]).timestamp() == pytest.approx(
            record.time, abs=1
        )
    (consortium.get_state_directory(bank) / "model-origin.json").write_text("{}")
    assert "run_id" not in await export_metadata(bank, "--round", 3)


async def test_status_forgets_the_earlier_run(consortium):
    await finish_first_run(consortium)
    assert (await consortium.fetch_status())[1]["state"] == "finished"
    await consortium.stop_members(*consortium.servers)
    assert "was the last round" in (await consortium.fetch_status())[1]["explanation"]
    await consortium.provision_run(3, seed=1)
    exit_code, status = await consortium.fetch_status()
    assert (exit_code, status["state"], status["committed_rounds"]) == (1, "unreachable", 0)


async def test_bank_exports_the_latest_round_of_an_extended_run(consortium, caplog):
    await finish_first_run(consortium)
    await consortium.stop_members(*consortium.servers)
    absent_bank, *banks = consortium.banks
    await consortium.provision_run(5)
    assert "Exported round 3" in (await consortium.export_model(absent_bank))[1]
    assert "If the run was extended" in caplog.text
    await consortium.finish_run(*banks)
    assert "Exported round 5" in (await consortium.export_model(absent_bank))[1]
    assert len({record.run_id for record in consortium.list_commits()}) == 1


@pytest.mark.parametrize("file_name", ["category.key", "banks.key"])
async def test_stored_model_is_exported_after_the_next_runs_category_key_is_installed(consortium, file_name):
    await consortium.provision_run(3)
    bank = consortium.banks[0]
    bundle = consortium.get_bundle(bank)
    if file_name == "banks.key":
        (bundle / "category.key").rename(bundle / file_name)
        with (bundle / "node.toml").open("a") as file:
            file.write(f'category_key_path = "{file_name}"\n')
    await consortium.finish_run(*consortium.banks)
    # A client under systemd cannot write to its bundle.
    for path in bundle.glob("*.key"):
        path.unlink()
    (bundle / file_name).write_text("ab" * 32)
    assert "Exported round 3" in (await consortium.export_model(bank, "--round", 3))[1]


async def test_run_keeps_its_category_key_after_an_undone_edit(consortium):
    first_bank, departed_bank, added_bank = consortium.banks
    consortium.banks = (first_bank, departed_bank)
    await finish_first_run(consortium)
    key = (consortium.get_bundle(first_bank) / "category.key").read_text()
    await consortium.stop_members(*consortium.servers)
    consortium.banks = (first_bank,)
    await consortium.provision_run(3, seed=1)
    consortium.banks = (first_bank, added_bank)
    await consortium.provision_run(5)
    for bank in consortium.banks:
        assert (consortium.get_bundle(bank) / "category.key").read_text() == key
    await consortium.finish_run(*consortium.banks)
    assert {entry.bank for entry in consortium.list_commits()[5].contributions} == set(consortium.banks)
    assert "Exported round 5" in (await consortium.export_model(added_bank))[1]


async def test_key_of_a_warm_start_outlasts_an_undone_edit_and_the_state_directories(consortium):
    await finish_first_run(consortium)
    warm_start = await consortium.export_warm_start()
    await consortium.stop_members(*consortium.servers)
    for path in consortium.output_directory.glob("bundles/*/category.key"):
        backup_name = f"category-{read_category_key(path).fingerprint:08x}.key"
        path.unlink()
    banks = consortium.banks = consortium.banks[:2]
    await consortium.provision_run(3, seed=1)
    await consortium.provision_run(3)
    await consortium.provision_run(3, seed=2, warm_start=warm_start)
    consortium.delete_state(*consortium.servers, *banks)
    consortium.start_members(*consortium.servers, *banks)
    assert await consortium.wait_for_exit(*banks) == [2, 2]
    for bank in banks:
        bundle = consortium.get_bundle(bank)
        (bundle / backup_name).replace(bundle / "category.key")
        assert backup_name in consortium.read_output(bank)
    await consortium.stop_members(*consortium.servers)
    await consortium.finish_run(*banks)
