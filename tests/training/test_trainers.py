"""The server and client trainers, through the simulator."""

import os
import subprocess
import sys

import msgspec
import numpy as np
import pytest
from safetensors.numpy import save_file

from fallowmere.bilevel.default.state import SINGULAR_SCALES
from fallowmere.bilevel.problem import EMBEDDING, ENCODER, HEAD, POSITIVE_RATIO, SCORED_BLOCKS, WEIGHTING
from fallowmere.bilevel.registry import ALGORITHMS
from fallowmere.codec.container import unpack_container
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.payload import encode_payload, list_bucket_edges
from fallowmere.errors import InputError
from fallowmere.hashing import compute_digest
from fallowmere.training.blobs import StateHeader
from fallowmere.training.job import create_learner
from fallowmere.training.quality import evaluate_predictions
from fallowmere.training.server import ServerTrainer
from fallowmere.training.settings import TrainingSettings, compute_job_digest, get_parameter_count
from fallowmere.training.views import decode_view
from tests.support.sums import add_serialized_sum, serialize_sum


class PatchedAlgorithm:
    """An algorithm with some methods replaced."""

    def __init__(self, algorithm, **methods):
        self._algorithm = algorithm
        vars(self).update(methods)

    def __getattr__(self, name):
        return getattr(self._algorithm, name)


def get_algorithm_state(snapshot):
    return unpack_container(snapshot.state, StateHeader)[1]["algorithm"]


def sum_updates(simulator, snapshot, bank_ids):
    total = IntegerSum(snapshot.layout)
    for bank_id in bank_ids:
        total.add_payload(simulator.clients[bank_id].compute_update(snapshot.view, None)[0])
    return total


def test_training_improves_quality(create_simulator):
    simulator = create_simulator(local_steps=10)
    initial = simulator.evaluate().mean_average_precision
    for _ in range(25):
        simulator.run_round(simulator.draw_cohort(6, dropout_rate=0.3))
    assert simulator.evaluate().mean_average_precision > 2 * initial


@pytest.mark.parametrize("algorithm", [*ALGORITHMS, "noop"])
def test_norm_limits_rarely_interfere_with_an_algorithm(create_simulator, algorithm):
    simulator = create_simulator(algorithm=algorithm)
    rounds = [simulator.run_round(simulator.bank_ids) for _ in range(20)]
    # The first upload of a segment may only calibrate its limit.
    assert sum(metrics["skipped"] for metrics in rounds[:10]) <= 3
    assert sum(metrics["skipped"] for metrics in rounds[10:]) == 0
    assert sum(metrics["clipped_count"] for metrics in rounds[10:]) <= 0.2 * 10 * len(simulator.bank_ids)


def test_update_is_determined_by_bank_and_view(create_simulator):
    first, second = create_simulator(), create_simulator()
    view_blob = first.snapshot.view
    bank_id, other_id = first.bank_ids[:2]
    update = first.clients[bank_id].compute_update(view_blob, None)
    assert update == second.clients[bank_id].compute_update(view_blob, None)
    assert update[0][8:16] != first.clients[other_id].compute_update(view_blob, None)[0][8:16]


MERGE_SCRIPT = """
import sys
from pathlib import Path
from fallowmere.codec.container import unpack_container
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.data.schema import load_schema
from fallowmere.hashing import compute_digest
from fallowmere.training.blobs import StateHeader
from fallowmere.training.server import ServerTrainer
from fallowmere.training.settings import TrainingSettings

state = Path("state").read_bytes()
total = IntegerSum(unpack_container(state, StateHeader)[0].layout)
for path in Path().glob("*.payload"):
    total.add_payload(path.read_bytes())
server = ServerTrainer(TrainingSettings(model="full", local_steps=3), load_schema(Path(sys.argv[1])))
snapshot = server.merge(state, total, total.payload_count)
print(compute_digest(snapshot.state), compute_digest(snapshot.view))
"""


@pytest.mark.parametrize("thread_count", [1, 2])
def test_merge_is_reproducible_in_another_process(create_simulator, data_directory, tmp_path, thread_count):
    simulator = create_simulator(model="full")
    simulator.run_round(simulator.bank_ids[:3])
    total = IntegerSum(simulator.snapshot.layout)
    for bank_id in simulator.bank_ids[3:6]:
        payload, _ = simulator.clients[bank_id].compute_update(simulator.snapshot.view, None)
        total.add_payload(payload)
        (tmp_path / f"{bank_id}.payload").write_bytes(payload)
    (tmp_path / "state").write_bytes(simulator.snapshot.state)
    expected = simulator.server.merge(simulator.snapshot.state, total, 3)
    output = subprocess.check_output(
        [sys.executable, "-c", MERGE_SCRIPT, data_directory / "schema.json"],
        cwd=tmp_path,
        env=os.environ | {"OPENBLAS_NUM_THREADS": str(thread_count)},
        text=True,
    )
    assert expected.metrics["skipped"] == 0
    assert output.split() == [compute_digest(expected.state), compute_digest(expected.view)]


def test_full_view_is_a_fifth_of_float32_and_close_to_the_state(create_simulator):
    simulator = create_simulator(model="full")
    simulator.run_round(simulator.bank_ids[:3])
    view_blob = simulator.snapshot.view
    assert 5 * len(view_blob) < 4 * get_parameter_count(TrainingSettings(model="full"), simulator.schema)
    exact = simulator.learner.algorithm.get_view(get_algorithm_state(simulator.snapshot))
    decoded = decode_view(view_blob).arrays
    assert decoded.keys() == exact.keys()
    for name, array in exact.items():
        assert np.linalg.norm(decoded[name] - array) <= 0.15 * np.linalg.norm(array)


@pytest.mark.parametrize("part_index", [0, 1], ids=["upload", "private state"])
def test_bank_with_non_finite_update_abstains(create_simulator, part_index):
    def wrap_algorithm(algorithm):
        def update_client(*arguments):
            parts = list(algorithm.update_client(*arguments))
            if is_failing:
                parts[part_index] = {name: array * np.nan for name, array in parts[part_index].items()}
            return parts

        return PatchedAlgorithm(algorithm, update_client=update_client)

    is_failing = False
    simulator = create_simulator(wrap_algorithm, head="local")
    simulator.run_round(simulator.bank_ids)
    snapshot, (bank_id, *other_ids) = simulator.snapshot, simulator.bank_ids
    total = sum_updates(simulator, snapshot, other_ids)
    expected = simulator.server.merge(snapshot.state, total, len(other_ids))
    is_failing = True
    private_state = simulator.private_states[bank_id]
    payload, next_private_state = simulator.clients[bank_id].compute_update(snapshot.view, private_state)
    total.add_payload(payload)
    merged = simulator.server.merge(snapshot.state, total, len(other_ids) + 1)
    assert next_private_state == private_state
    assert merged.metrics["abstention_count"] == 1
    assert merged.state == expected.state
    assert simulator.run_round(simulator.bank_ids)["skipped"] == 1


@pytest.mark.parametrize(
    "corrupt",
    [
        lambda array: array / 0,
        lambda array: float(array[0]) / 0,
        lambda array: np.linalg.svd(array[None] * np.nan),
    ],
    ids=["infinity", "ZeroDivisionError", "LinAlgError"],
)
def test_non_finite_merge_advances_only_the_round(create_simulator, corrupt):
    def update_server(state, sums, contributor_count):
        return state | {ENCODER: corrupt(state[ENCODER])}, {}

    simulator = create_simulator(lambda algorithm: PatchedAlgorithm(algorithm, update_server=update_server))
    before = simulator.snapshot
    assert simulator.run_round(simulator.bank_ids)["skipped"] == 1
    np.testing.assert_equal(get_algorithm_state(simulator.snapshot), get_algorithm_state(before))
    assert simulator.get_model().header.round == 2


def test_numerical_error_at_a_bank_is_an_abstention(create_simulator):
    simulator = create_simulator(
        lambda algorithm: PatchedAlgorithm(algorithm, update_client=lambda *_: 1 / 0)
    )
    assert simulator.run_round(simulator.bank_ids[:2])["abstention_count"] == 2


def assert_limits_follow_honest_norms(next_layout, honest, decay):
    for segment, next_segment in zip(honest.layout.segments, next_layout.segments, strict=True):
        largest_norm = max(list_bucket_edges(honest.get_norm_histograms()[segment.name]))
        assert next_segment.norm_limit <= max(largest_norm, decay * segment.norm_limit), segment.name


def test_huge_updates_in_every_round_inflate_neither_limits_nor_parameters(create_simulator):
    """One bank of 25 sends noise at the norm limit in every segment, from the scaling round on.

    The noise also disturbs the model, which raises the honest norms for about 30 rounds.
    """
    norms = []
    for scale in (0, 1e9):
        simulator = create_simulator(local_steps=5)
        snapshot, rng = simulator.server.initialize(), np.random.default_rng(0)
        parameter_norms = []
        for round_index in range(40):
            honest = sum_updates(simulator, snapshot, simulator.bank_ids)
            total = IntegerSum(snapshot.layout)
            for _ in range(3):
                add_serialized_sum(total, serialize_sum(honest))
            noise = {
                segment.name: scale * rng.standard_normal(segment.size)
                for segment in snapshot.layout.segments
            }
            total.add_payload(encode_payload(snapshot.layout, noise, round_index))
            snapshot = simulator.server.merge(snapshot.state, total, total.payload_count)
            if round_index > 0:
                assert_limits_follow_honest_norms(snapshot.layout, honest, 0.9 if round_index > 1 else 0)
            simulator.snapshot = snapshot
            parameters = simulator.get_model().parameters
            parameter_norms += [np.linalg.norm(parameters[name]) for name in SCORED_BLOCKS]
        limits = [segment.norm_limit for segment in snapshot.layout.segments]
        norms.append(np.array(limits + parameter_norms))
    assert np.all(norms[1] <= 8 * norms[0])


@pytest.mark.parametrize("false_counts", [(-1e9, 0), (1e9, 0), (0, -1e9), (0, 1e9)])
def test_false_fraud_counts_barely_change_the_calibration(create_simulator, false_counts):
    simulator = create_simulator(local_steps=1)
    for _ in range(3):
        simulator.run_round(simulator.bank_ids)
    honest_ratio = simulator.get_model().parameters[POSITIVE_RATIO]
    for round_index in range(6):
        snapshot = simulator.snapshot
        total = sum_updates(simulator, snapshot, 3 * simulator.bank_ids)
        upload = {segment.name: np.zeros(segment.size, np.float32) for segment in snapshot.layout.segments}
        upload["positive_counts"][:] = false_counts
        total.add_payload(encode_payload(snapshot.layout, upload, round_index))
        simulator.snapshot = simulator.server.merge(snapshot.state, total, total.payload_count)
    assert simulator.get_model().parameters[POSITIVE_RATIO] == pytest.approx(honest_ratio, rel=0.2)


def test_false_histograms_barely_change_the_scaling(create_simulator):
    simulator = create_simulator()
    snapshot = simulator.server.initialize()
    total = sum_updates(simulator, snapshot, 3 * simulator.bank_ids)
    upload = {segment.name: np.full(segment.size, 1e30, np.float32) for segment in snapshot.layout.segments}
    total.add_payload(encode_payload(snapshot.layout, upload, 0))
    deviations = []
    for merged in (simulator.snapshot, simulator.server.merge(snapshot.state, total, total.payload_count)):
        simulator.snapshot = merged
        bank = simulator.clients[simulator.bank_ids[0]].open_bank(simulator.get_model().scaling)
        deviations.append(bank.train.read(1000).numeric[:, : len(simulator.schema.numeric)].std(axis=0))
    assert np.all(deviations[1] >= 0.5 * deviations[0])


def test_bank_that_never_contributed_gets_its_own_head(create_simulator, data_directory, tmp_path):
    simulator = create_simulator(head="local", local_steps=10)
    absent_ids = simulator.bank_ids[:3]
    initial = simulator.evaluate(absent_ids).mean_average_precision
    simulator.private_states.clear()
    for _ in range(20):
        simulator.run_round(simulator.draw_cohort(5, absent=absent_ids))
    model_blob = simulator.server.get_model_blob(simulator.snapshot.state)
    for bank_id in absent_ids:
        assert bank_id not in simulator.private_states
        simulator.clients[bank_id].write_predictions(model_blob, None, tmp_path / f"{bank_id}.parquet")
    quality = evaluate_predictions(data_directory, tmp_path)
    assert quality == simulator.evaluate(absent_ids)
    assert quality.mean_average_precision > initial
    heads = [
        simulator.clients[bank_id].personalize_model(simulator.get_model(), None)[HEAD]
        for bank_id in absent_ids
    ]
    assert not np.allclose(heads[0], heads[1])


def test_blobs_of_another_job_are_refused(create_simulator):
    simulator, other = create_simulator(), create_simulator(seed=1)
    bank_id = simulator.bank_ids[0]
    with pytest.raises(InputError, match="view belongs to job"):
        simulator.clients[bank_id].compute_update(other.snapshot.view, None)
    with pytest.raises(InputError, match="private state belongs to job"):
        simulator.clients[bank_id].compute_update(simulator.snapshot.view, other.private_states[bank_id])
    with pytest.raises(InputError, match="committed state belongs to job"):
        simulator.server.get_model_blob(other.snapshot.state)
    with pytest.raises(ValueError, match="not a sum of 2 uploads"):
        simulator.server.merge(
            simulator.snapshot.state, sum_updates(simulator, simulator.snapshot, [bank_id]), 2
        )


def test_warm_start_keeps_parameters_and_scaling(create_simulator, tmp_path):
    simulator = create_simulator()
    simulator.run_round(simulator.bank_ids)
    model, schema, path = simulator.get_model(), simulator.schema, str(tmp_path / "model.safetensors")
    tensors = {f"parameters.{name}": model.parameters[name] for name in SCORED_BLOCKS}
    tensors |= {f"scaling.{name}": array for name, array in model.scaling.to_arrays().items()}
    save_file(tensors, path, {"schema": msgspec.json.encode(schema).decode()})
    settings = TrainingSettings(warm_start=path, download_bits=32)
    view = decode_view(ServerTrainer(settings, schema).initialize().view)
    np.testing.assert_array_equal(view.arrays[ENCODER], model.parameters[ENCODER])
    np.testing.assert_equal(view.scaling, model.scaling.to_arrays())
    assert compute_job_digest(settings, schema) == compute_job_digest(
        TrainingSettings(download_bits=32), schema
    )
    for bad_settings, bad_schema, message in (
        (settings, msgspec.structs.replace(schema, numeric=schema.numeric[::-1]), "trained with numeric"),
        (TrainingSettings(warm_start=path, model="full"), schema, "values for parameters.encoder"),
        (TrainingSettings(warm_start=path + ".missing"), schema, "cannot read warm_start"),
    ):
        with pytest.raises(InputError, match=message):
            ServerTrainer(bad_settings, bad_schema).initialize()


@pytest.mark.parametrize("model", ["medium", "fallowmere.missing:create", "fallowmere.errors:missing"])
def test_unknown_model_is_an_input_error(create_simulator, model):
    with pytest.raises(InputError, match=model):
        create_learner(TrainingSettings(model=model), create_simulator().schema)


@pytest.mark.parametrize(
    "table",
    [
        {"upload_bits": 0},
        {"small_upload_bits": 9},
        {"download_bits": 16},
        {"local_steps": 0},
        {"seed": -1},
        {"bits": 1},
    ],
)
def test_invalid_setting_is_named(table):
    with pytest.raises(msgspec.ValidationError, match=next(iter(table))):
        msgspec.convert(table, TrainingSettings)


def test_full_uploads_become_sparse_only_if_the_updates_are(create_simulator):
    sparse, dense = create_simulator(model="full"), create_simulator(model="full", algorithm="noop")
    assert [sparse.run_round(sparse.bank_ids[:3])["skipped"] for _ in range(2)][-1] == 0
    assert [dense.run_round(dense.bank_ids[:3])["skipped"] for _ in range(3)][::2] == [1, 0]
    assert all(segment.row_capacity is None for segment in dense.snapshot.layout.segments)
    assert 5 * sparse.snapshot.layout.payload_size < dense.snapshot.layout.payload_size


@pytest.mark.parametrize("bits", [1, 3])
def test_only_the_dense_layers_are_uploaded_in_full_from_the_first_round(create_simulator, bits):
    simulator = create_simulator(small_upload_bits=bits)
    for _ in range(3):
        segments = simulator.snapshot.layout.segments
        dense_bits = {
            item.name: item.bits for item in segments if item.is_quantized and not item.row_capacity
        }
        assert dense_bits[ENCODER] == bits
        assert not dense_bits.keys() & {EMBEDDING, WEIGHTING}
        assert simulator.run_round(simulator.bank_ids)["skipped"] == 0


def test_algorithm_receives_the_shapes_of_the_encoder(create_simulator):
    simulator = create_simulator()
    matrix_count = len(simulator.learner.model.encoder_shapes)
    assert get_algorithm_state(simulator.snapshot)[SINGULAR_SCALES].size == matrix_count > 1
