"""Trains and scores small tables whose columns have given values."""

from dataclasses import replace
from itertools import count

import numpy as np
import onnxruntime
import pyarrow as pa
import pyarrow.parquet as pq

from fallowmere.data.rows import hash_category
from fallowmere.data.vocabulary import Vocabulary
from fallowmere.serving.export import export_model, load_export
from fallowmere.serving.local_bank import LocalBank
from fallowmere.serving.onnx_inputs import read_onnx_inputs
from fallowmere.serving.predict import predict_table
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.support.tables import SCHEMA, create_table, write_bank

ROW_COUNT = 2000


def find_collision(seed, bucket_count, template="name-{}"):
    names = {}
    for name in map(template.format, count()):
        if (other := names.setdefault(hash_category(name, seed) % bucket_count, name)) != name:
            break
    return [other, name]


def create_rows(row_count=ROW_COUNT, seed=0, **columns):
    """Return a table in which each of `columns` repeats its values. `segment` is the column `card type`."""
    table = create_table(row_count, row_count // 20, seed)
    for name, values in columns.items():
        name = {"segment": SCHEMA.segment}.get(name, name)
        table = table.drop_columns(name).append_column(
            name, pa.array(values).take(np.arange(row_count) % len(values))
        )
    return table


def train_banks(tmp_path, *tables, round_count=3, **settings):
    for index, table in enumerate(tables):
        write_bank(tmp_path / "data" / f"bank-{index}", table, table)
    simulator = Simulator(TrainingSettings(**settings), tmp_path / "data", tmp_path / "cache")
    for _ in range(round_count):
        simulator.run_round(simulator.bank_ids)
    return simulator


def export_with_vocabulary(export_path, output_directory):
    """Copy an export of format version 1 with an empty vocabulary, like a model of a later release."""
    model = load_export(export_path)
    scaling = replace(
        model.scaling, vocabulary=Vocabulary(np.zeros(0, np.uint32)), version_one_spellings=None
    )
    export_model(replace(model, scaling=scaling), None, output_directory)


def score_rows(tmp_path, model, bank_name, **columns):
    """Return the scores of a bank's export for rows that differ only in `columns`. ONNX must agree."""
    row_count = max(map(len, columns.values()))
    table = create_rows(
        row_count, **{"amount": [20], "row_id": [5], "merchant": [1], "segment": ["debit"]} | columns
    )
    pq.write_table(table, path := tmp_path / "table.parquet")
    bank = bank_name and LocalBank(bank_name, tmp_path / "data" / bank_name, tmp_path / "state" / bank_name)
    export_model(model, bank, tmp_path / "model")
    predict_table(load_export(tmp_path / "model"), path, tmp_path / "scores.parquet")
    scores = pq.read_table(tmp_path / "scores.parquet")["score"].to_numpy()
    session = onnxruntime.InferenceSession(tmp_path / "model" / "model.onnx")
    [inputs] = read_onnx_inputs(path, session.get_modelmeta().custom_metadata_map)
    np.testing.assert_allclose(session.run(["score"], inputs)[0], scores, rtol=1e-4)
    return scores
