"""The ONNX graph reads raw text as `predict` does, where its operators can."""

import os
import subprocess
import unicodedata

import numpy as np
import onnxruntime
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from onnx import TensorProto, helper

from fallowmere.data.formats.columns import encode_categories
from fallowmere.serving.export import export_model
from fallowmere.serving.export_scorer import load_scorer
from fallowmere.serving.memory_tables import read_memory_batches
from fallowmere.serving.onnx_builder import ML_DOMAIN, RUNTIME_DOMAIN, GraphBuilder
from fallowmere.serving.onnx_file import read_onnx_model
from fallowmere.serving.onnx_inputs import read_onnx_inputs
from fallowmere.serving.onnx_text import add_canonical_texts
from tests.support.tables import SCHEMA, create_table

# The Python of an environment with the oldest ONNX Runtime that docs/models.md names.
OLDEST_PYTHON = os.environ.get("OLDEST_ONNXRUNTIME_PYTHON")
OLDEST_PROGRAM = """
import sys, numpy, onnxruntime
assert onnxruntime.__version__ == "1.18.0"
inputs = dict(numpy.load(sys.argv[2], allow_pickle=False))
inputs["categorical"] = inputs["categorical"].astype(object)
numpy.save(sys.argv[3], onnxruntime.InferenceSession(sys.argv[1]).run(["score"], inputs)[0])
"""
SPELLINGS = {
    "padded": lambda text: f"{text:<20}",
    "upper case": lambda text: f"  {text.upper()}",
    "other spaces": lambda text: f"\t{text}\u00a0\r\n",
    "full width": lambda text: "".join(chr(ord(item) + 0xFEE0) if item.isalpha() else item for item in text),
    "NUL": lambda text: f"{text} \0\0",
    "zero fraction": lambda text: f"{text}.00" if text.isdigit() else text,
}


@pytest.fixture(scope="module")
def export_directory(simulator, banks, tmp_path_factory):
    export_model(simulator.get_model(), banks["bank-0000"], directory := tmp_path_factory.mktemp("export"))
    return directory


@pytest.fixture(scope="module")
def session(export_directory):
    return onnxruntime.InferenceSession(read_onnx_model(export_directory))


@pytest.fixture(scope="module")
def table(banks):
    return pq.read_table(banks["bank-0000"].data_directory / "test.parquet")[:2000]


def respell_inputs(session, table, spelling):
    (inputs,) = read_onnx_inputs(table, session.get_modelmeta().custom_metadata_map)
    return inputs | {"categorical": np.frompyfunc(SPELLINGS[spelling], 1, 1)(inputs["categorical"])}


@pytest.mark.parametrize("spelling", SPELLINGS)
def test_raw_text_gets_the_scores_of_the_canonical_text(export_directory, session, table, spelling):
    (scores,) = session.run(["score"], respell_inputs(session, table, spelling))
    np.testing.assert_allclose(scores, load_scorer(export_directory).score_rows(table).scores, rtol=1e-4)


@pytest.mark.skipif(not OLDEST_PYTHON, reason="OLDEST_ONNXRUNTIME_PYTHON is not set")
def test_oldest_onnx_runtime_reads_raw_text(export_directory, session, table, tmp_path):
    inputs = respell_inputs(session, table, "other spaces")
    np.savez(
        tmp_path / "inputs.npz", numeric=inputs["numeric"], categorical=inputs["categorical"].astype(str)
    )
    paths = export_directory / "model.onnx", tmp_path / "inputs.npz", tmp_path / "scores.npy"
    subprocess.run([OLDEST_PYTHON, "-c", OLDEST_PROGRAM, *paths], check=True)
    np.testing.assert_allclose(
        np.load(paths[2]), load_scorer(export_directory).score_rows(table).scores, rtol=1e-4
    )


@pytest.mark.parametrize("form", [pa.Table.to_pydict, lambda table: table[:1].to_pylist()[0]])
def test_inputs_can_be_read_from_memory(export_directory, session, table, form):
    (inputs,) = read_onnx_inputs(form(table), session.get_modelmeta().custom_metadata_map)
    expected = load_scorer(export_directory).score_rows(form(table)).scores
    np.testing.assert_allclose(session.run(["score"], inputs)[0], expected, rtol=1e-4)


def run_text_rules(texts):
    graph = GraphBuilder()
    graph.add_node("Identity", add_canonical_texts(graph, "texts"), output="result")
    inputs, outputs = (
        [helper.make_tensor_value_info(name, TensorProto.STRING, [None])] for name in ("texts", "result")
    )
    model = helper.make_model(
        helper.make_graph(graph.nodes, "rules", inputs, outputs, graph.constants),
        opset_imports=[
            helper.make_opsetid(*item) for item in (("", 20), (RUNTIME_DOMAIN, 1), (ML_DOMAIN, 2))
        ],
        ir_version=9,
    )
    session = onnxruntime.InferenceSession(model.SerializeToString())
    return session.run(None, {"texts": np.array(texts, object)})[0].tolist()


def list_canonical_texts(texts):
    columns = create_table(len(texts)).to_pydict() | {"merchant": texts}
    (batch,) = read_memory_batches(columns, SCHEMA)
    values, indices = encode_categories(batch, "merchant")
    return [values[index] for index in indices]


def test_rules_agree_with_those_of_training_and_keep_every_canonical_text():
    rng = np.random.default_rng(0)
    pieces = ["a", "B", "shop", " ", "  ", "\t", "\n", "\u00a0", "-", "_", "NULL", "nan", "\\N", "<NA>"]
    texts = ["".join(rng.choice(pieces, rng.integers(6))) for _ in range(3000)]
    texts += [
        "17.0",
        " -17.00 ",
        "017.0",
        "17.05",
        "a.0",
        "1.0.0",
        "2024-03-01 00:00:00",
        "a\0b",
        "a \0",
        "\0",
    ]
    canonical = list_canonical_texts(texts)
    assert run_text_rules(texts) == canonical
    canonical += list_canonical_texts(["CAFÉ  bar", "1.50", "2024-03-01T10:00:00Z", "10.0.0.0", "1,5"])
    assert run_text_rules(canonical) == canonical
    assert run_text_rules([""]) == [""]


def test_letters_outside_ascii_get_the_hashes_of_training():
    words = ["Café", "Straße", "İstanbul", "\u0131ş\u0131k", "Łódź", "Ærø", "Москва", "ΟΔΟΣ", "Ἀθῆναι"]
    words += ["Việt", "ﬁn", "ｶﾞｽ", "ガス", "\uff21\uff11", "中国", "é\0a"]
    words += ["d\u2019or", "a\u2013b", "a\u3000 b", "\ufeffa", "a \u200b b", "x\u0301", "\u2003"]
    texts = [
        unicodedata.normalize(form, convert(f"{first} {second}"))
        for first in words
        for second in words
        for form in ("NFC", "NFD")
        for convert in (str, str.upper)
    ]
    canonical = list_canonical_texts(texts)
    actual, expected = (
        [text.encode().lower() for text in items] for items in (run_text_rules(texts), canonical)
    )
    assert actual == expected
    assert run_text_rules(canonical) == canonical
