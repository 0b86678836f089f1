import pyarrow.parquet as pq
import pytest

from fallowmere.data.files.layout import list_banks
from fallowmere.data.schema import load_schema
from fallowmere.errors import INPUT_ERROR_EXIT_CODE
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.privacy.keys import CategoryKey, encode_category_key
from fallowmere.protocol.settings import BudgetSettings, RetentionSettings, RoundSettings
from tests.support.consortium import Consortium
from tests.support.deployment import Deployment, run_command
from tests.support.tables import SCHEMA, write_bank


def set_key_path(deployment, bank, path):
    with (deployment.get_bundle(bank) / "node.toml").open("a") as file:
        file.write(f'category_key_path = "{path}"\n')


@pytest.mark.parametrize("is_declared", [False, True])
async def test_majority_with_another_key_sends_nothing_and_does_not_choose_the_key(tmp_path, is_declared):
    write_bank(tmp_path / "data")
    holder, *others = banks = ("bank-a", "bank-b", "bank-c")
    own_key, other_key = CategoryKey.from_seed(1), CategoryKey.from_seed(2)
    with Deployment(tmp_path, coordinator_count=1) as deployment:
        await deployment.provision(
            banks=banks,
            schema=SCHEMA,
            rounds=RoundSettings(count=2, cohort_size=1),
            category_key_fingerprint=f"{own_key.fingerprint:08X}" if is_declared else None,
        )
        deployment.start_servers()
        for bank in banks:
            deployment.copy_bundle(bank)
            key_path = deployment.get_bundle(bank) / ("own.key" if is_declared else "category.key")
            if is_declared:
                set_key_path(deployment, bank, key_path.name)
            if is_declared or bank != holder:
                key_path.write_bytes(encode_category_key(own_key if bank == holder else other_key))

        async def run_clients(*names):
            for name in names:
                deployment.start_process("client", name, "--data", tmp_path / "data")
            processes = [deployment.processes.pop(name) for name in names]
            await deployment.wait_until(lambda: all(process.poll() is not None for process in processes))
            return {process.returncode for process in processes}

        assert await run_clients(*others) == {INPUT_ERROR_EXIT_CODE}
        for bank in others:
            output = (deployment.get_bundle(bank) / "output.log").read_text()
            assert f"has fingerprint {other_key.fingerprint:08x}, but run" in output
            assert not deployment.list_events(bank, "payload_computed")
        assert await run_clients(holder) == {0}


@pytest.mark.parametrize("has_expected_key", [True, False])
async def test_one_bank_with_another_key_repeats_no_round_and_the_audit_recomputes_that(
    tmp_path, has_expected_key
):
    for bank in ("bank-a", "bank-b", "bank-c"):
        write_bank(tmp_path / "data" / bank)
    with Consortium(tmp_path, tmp_path / "data") as consortium:
        outsider, *holders = consortium.banks
        await consortium.provision(
            banks=consortium.banks,
            schema=SCHEMA,
            rounds=RoundSettings(count=1, quorum=3),
            retention=RetentionSettings(payloads=True),
        )
        for name in (*consortium.servers, *consortium.banks):
            consortium.copy_bundle(name)
        for bank in [outsider] if has_expected_key else holders:
            (consortium.get_bundle(bank) / "own.key").write_text("5a" * 32)
            set_key_path(consortium, bank, "own.key")
        consortium.start_members(*consortium.servers, *consortium.banks)
        assert await consortium.wait_for_exit(outsider, *holders) == [INPUT_ERROR_EXIT_CODE, 0, 0]
        assert "all banks need the same key" in consortium.read_output(outsider)
        exit_code, output = await consortium.audit_run()
        assert (exit_code, "Not checked" in output) == (0, False), output


async def test_only_holders_of_the_banks_own_key_train_and_score(tmp_path):
    data_directory = tmp_path / "data"
    generate_data(
        data_directory, GeneratorSettings(bank_count=3, min_rows=500, trusted_rows=300, test_frauds=1), 1
    )
    *holders, outsider = banks = tuple(list_banks(data_directory))
    (tmp_path / "banks.key").write_text("5a" * 32)
    with Deployment(tmp_path, coordinator_count=1) as deployment:
        await deployment.provision(
            banks=banks,
            schema=load_schema(data_directory / "schema.json"),
            rounds=RoundSettings(count=10**6, quorum=2),
            budget=BudgetSettings(limit_bytes=10**10),
        )
        deployment.start_servers()
        for bank in banks:
            deployment.copy_bundle(bank)
        for bank in holders:
            set_key_path(deployment, bank, "../../banks.key")
            deployment.start_process("client", bank, "--data", data_directory / bank)
        await deployment.wait_until(lambda: len(deployment.list_commits()) > 3)

        deployment.start_process("client", outsider, "--data", data_directory / outsider)
        process = deployment.processes.pop(outsider)
        await deployment.wait_until(lambda: process.poll() is not None)
        assert process.returncode == INPUT_ERROR_EXIT_CODE
        assert "all banks need the same key" in (deployment.get_bundle(outsider) / "output.log").read_text()

        async def export_and_predict(name, *options):
            arguments = "export", deployment.get_bundle(name), "--output", tmp_path / name, *options
            exit_code, output = await run_command(*arguments)
            assert exit_code == 0, output
            table_path = data_directory / holders[0] / "validation.parquet"
            return await run_command(
                "predict", tmp_path / name, table_path, "--output", tmp_path / "scores.parquet"
            )

        exit_code, output = await export_and_predict("coordinator-0")
        assert exit_code != 0
        assert "export from a bank's bundle" in output
        exit_code, output = await export_and_predict(holders[0], "--data", data_directory / holders[0])
        assert exit_code == 0, output
        assert len(pq.read_table(tmp_path / "scores.parquet")) == 300


async def test_run_adopts_neither_of_two_tied_keys_and_trains_once_they_are_corrected(tmp_path):
    write_bank(tmp_path / "data")
    keys = {"bank-a": "5a" * 32, "bank-b": "a5" * 32}
    with Deployment(tmp_path, coordinator_count=1) as deployment:
        await deployment.provision(banks=tuple(keys), schema=SCHEMA, rounds=RoundSettings(count=4, quorum=2))
        deployment.start_servers()
        for bank in keys:
            deployment.copy_bundle(bank)
            set_key_path(deployment, bank, "own.key")

        async def run_clients(keys):
            for bank, key in keys.items():
                (deployment.get_bundle(bank) / "own.key").write_text(key)
                deployment.start_process("client", bank, "--data", tmp_path / "data")
            processes = [deployment.processes.pop(bank) for bank in keys]
            await deployment.wait_until(lambda: all(process.poll() is not None for process in processes))
            return {process.returncode for process in processes}

        assert await run_clients(keys) == {INPUT_ERROR_EXIT_CODE}
        for bank in keys:
            assert "the run has adopted none" in (deployment.get_bundle(bank) / "output.log").read_text()
        assert await run_clients(dict.fromkeys(keys, "c3" * 32)) == {0}
        assert ["horizon" in record.metrics for record in deployment.list_commits()[2:]] == [
            False,
            True,
            True,
        ]
