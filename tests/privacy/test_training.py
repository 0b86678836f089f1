"""What the trainers upload and export when banks have values of their own."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.bilevel.problem import EMBEDDING
from fallowmere.data.files.layout import list_banks
from fallowmere.data.reader import iterate_rows
from fallowmere.data.rows import hash_category
from fallowmere.errors import InputError
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.serving.export import SAFETENSORS_FILE_NAME, export_model
from fallowmere.training.blobs import read_model_blob
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

SHOPS = [f"shop-{index}" for index in range(20)]
ACCOUNT_COUNT = 50


def write_banks(directory, account_seed):
    """Add a column in which half of the rows have a shop that all banks know, and the others an account.

    `account_seed` decides which account each training row has.
    """
    generate_data(
        directory, GeneratorSettings(bank_count=4, min_rows=500, trusted_rows=300, test_frauds=1), 1
    )
    for bank in list_banks(directory):
        for path in (directory / bank).glob("*.parquet"):
            table, rng = pq.read_table(path), np.random.default_rng(0)
            account_rng = np.random.default_rng(account_seed if path.stem == "train" else 0)
            accounts = [f"{bank}-{number}" for number in account_rng.integers(ACCOUNT_COUNT, size=len(table))]
            payees = np.where(rng.random(len(table)) < 0.5, rng.choice(SHOPS, len(table)), accounts)
            pq.write_table(table.append_column("payee", pa.array(payees)), path)
    schema = json.loads((directory / "schema.json").read_text())
    schema["categorical"].append("payee")
    (directory / "schema.json").write_text(json.dumps(schema))
    return directory


def train_banks(directory, round_count, **settings):
    simulator = Simulator(TrainingSettings(**settings), directory, directory.with_suffix(".cache"))
    for _ in range(round_count):
        simulator.run_round(simulator.bank_ids)
    return simulator


def read_server_model(simulator):
    return read_model_blob(simulator.server.export_model(simulator.state))


def score_rows(simulator, model, directory):
    [rows] = iterate_rows(directory / "bank-0000" / "validation.parquet", simulator.schema, model.scaling)
    return simulator.learner.model.score(model.parameters, rows)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return write_banks(tmp_path_factory.mktemp("payees") / "data", account_seed=1)


@pytest.fixture(scope="module")
def simulator(directory):
    return train_banks(directory, 8)


@pytest.mark.parametrize("algorithm", ["default", "fedadam"])
def test_labels_of_accounts_change_no_bit_of_the_model(directory, tmp_path, algorithm):
    directories = directory, write_banks(tmp_path / "data", account_seed=2)
    first, second = (train_banks(path, 8, algorithm=algorithm) for path in directories)
    assert first.get_model().parameters[EMBEDDING].any()
    assert bytes(first.server.export_model(first.state)) == bytes(second.server.export_model(second.state))


def test_only_banks_can_read_the_shared_values(simulator):
    column_index = simulator.schema.categorical.index("payee")
    shops = {hash_category(shop, column_index) for shop in SHOPS}
    accounts = {hash_category(f"bank-0000-{number}", column_index) for number in range(ACCOUNT_COUNT)}
    assert (shops | accounts) & set(simulator.get_model().scaling.vocabulary.values.tolist()) == shops
    assert not shops & set(read_server_model(simulator).scaling.vocabulary.values.tolist())


def test_plain_warm_start_keeps_the_scores_and_shows_the_server_no_row_mapping(
    simulator, directory, tmp_path
):
    model = simulator.get_model()
    export_model(model, None, tmp_path)
    warm = train_banks(directory, 1, warm_start=str(tmp_path / SAFETENSORS_FILE_NAME))
    expected = score_rows(simulator, model, directory)
    np.testing.assert_allclose(score_rows(warm, warm.get_model(), directory), expected, rtol=1e-4)

    old_tokens, new_tokens = (read_server_model(run).scaling.vocabulary.values for run in (simulator, warm))
    assert not np.isin(new_tokens, old_tokens).any()
    assert not read_server_model(warm).parameters[EMBEDDING].any()


def test_encrypted_warm_start_keeps_the_scores_and_needs_the_same_key(simulator, directory, tmp_path):
    [path] = export_model(read_server_model(simulator), None, tmp_path)
    warm = train_banks(directory, 1, warm_start=str(path))
    expected = score_rows(simulator, simulator.get_model(), directory)
    np.testing.assert_allclose(score_rows(warm, warm.get_model(), directory), expected, rtol=1e-4)
    # The simulator's key follows from the seed.
    with pytest.raises(InputError, match="a warm start keeps its key"):
        train_banks(directory, 1, warm_start=str(path), seed=1)
