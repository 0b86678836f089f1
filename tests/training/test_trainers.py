"""The server and client trainers, through the simulator."""

import os
import subprocess
import sys

import msgspec
import numpy as np
import pytest
from safetensors.numpy import save_file

from fallowmere.bilevel.algorithm import WORK_SHARE
from fallowmere.bilevel.problem import EMBEDDING, ENCODER, HEAD, SCORED_BLOCKS
from fallowmere.bilevel.registry import ALGORITHMS
from fallowmere.bilevel.segments import RowValues
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.payload import encode_payload, is_abstention, list_bucket_edges
from fallowmere.errors import InputError
from fallowmere.training.blobs import read_model_blob
from fallowmere.training.job import create_learner
from fallowmere.training.quality import evaluate_predictions
from fallowmere.training.server import ServerTrainer
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator


class PatchedAlgorithm:
    """An algorithm with some methods replaced."""

    def __init__(self, algorithm, **methods):
        self._algorithm = algorithm
        vars(self).update(methods)

    def __getattr__(self, name):
        return getattr(self._algorithm, name)


def copy_arrays(simulator):
    return {name: array.copy() for name, array in simulator.state.get_arrays().items()}


def sum_updates(simulator, repeat_count=1):
    total, view = IntegerSum(simulator.result.layout), simulator.get_view()
    for client in simulator.clients.values():
        payload, _ = client.train_on_view(view, None)
        for _ in range(repeat_count):
            total.add_payload(payload)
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
    assert not any(metrics["skipped"] for metrics in rounds)
    if algorithm != "default":  # It declares its own limits.
        assert sum(metrics["clipped_count"] for metrics in rounds[10:]) <= 0.2 * 10 * len(simulator.bank_ids)


@pytest.mark.parametrize("algorithm", ["default", "fedavg"])
def test_two_banks_skip_no_round(create_simulator, algorithm):
    simulator = create_simulator(algorithm=algorithm)
    assert not any(simulator.run_round(simulator.bank_ids[:2])["skipped"] for _ in range(6))


def test_update_is_determined_by_bank_view_and_attempt(create_simulator):
    first, second = create_simulator(), create_simulator()
    view = first.get_view()
    bank_id, other_id = first.bank_ids[:2]
    update = first.clients[bank_id].train_on_view(view, None)
    assert update == second.clients[bank_id].train_on_view(view, None)
    assert update[0][8:16] != first.clients[other_id].train_on_view(view, None)[0][8:16]
    assert update[0] != first.clients[bank_id].train_on_view(view, None, attempt=1)[0]


def test_algorithm_sees_a_work_share_below_one(create_simulator):
    def wrap_algorithm(algorithm):
        def update_client(view, *arguments):
            shares.append(view.get(WORK_SHARE))
            return algorithm.update_client(view, *arguments)

        return PatchedAlgorithm(algorithm, update_client=update_client)

    shares, simulator = [], create_simulator(wrap_algorithm, algorithm="noop")
    for work_share in (1, 0.25):
        simulator.clients[simulator.bank_ids[0]].train_on_view(simulator.get_view(), None, 0, work_share)
    assert shares == [None, 0.25]


RUN_SCRIPT = """
import sys
from pathlib import Path
from fallowmere.hashing import compute_digest
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from fallowmere.training.views import ViewCache

data_directory = Path(sys.argv[1])
simulator = Simulator(TrainingSettings(model="full"), data_directory, data_directory.parent / "cache")
for _ in range(3):
    assert not simulator.run_round(simulator.bank_ids[:3])["skipped"]
simulator.evaluate(simulator.bank_ids[:1])
print(compute_digest(simulator.result.state, simulator.result.view), "numba" in sys.modules)
"""


def test_default_run_is_reproducible_with_any_thread_count_and_imports_no_numba(data_directory):
    command = [sys.executable, "-c", RUN_SCRIPT, data_directory]
    first, second = (
        subprocess.check_output(command, env=os.environ | {"OPENBLAS_NUM_THREADS": count}, text=True).split()
        for count in ("1", "2")
    )
    assert first == second
    assert first[1] == "False"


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
    simulator = create_simulator(wrap_algorithm, algorithm="fedadam", head="local")
    bank_id = simulator.bank_ids[0]
    simulator.run_round(simulator.bank_ids)
    is_failing = True
    private_state = simulator.private_states[bank_id]
    payload, next_private_state = simulator.clients[bank_id].train_on_view(
        simulator.get_view(), private_state
    )
    assert is_abstention(payload)
    assert next_private_state == private_state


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
        return {ENCODER: corrupt(state[ENCODER])}, {}

    simulator = create_simulator(
        lambda algorithm: PatchedAlgorithm(algorithm, update_server=update_server),
        algorithm="fedadam",
        head="local",
    )
    arrays, private_states = copy_arrays(simulator), dict(simulator.private_states)
    simulator.run_round(simulator.bank_ids)
    assert not simulator.result.is_applied
    np.testing.assert_equal(simulator.state.get_arrays(), arrays)
    assert simulator.private_states == private_states
    assert simulator.get_model().header.round == 2


def test_numerical_error_at_a_bank_is_an_abstention(create_simulator):
    simulator = create_simulator(
        lambda algorithm: PatchedAlgorithm(algorithm, update_client=lambda *_: 1 / 0)
    )
    assert is_abstention(
        simulator.clients[simulator.bank_ids[0]].train_on_view(simulator.get_view(), None)[0]
    )


def assert_limits_follow_honest_norms(next_layout, honest, decay):
    for segment, next_segment in zip(honest.layout.segments, next_layout.segments, strict=True):
        largest_norm = max(list_bucket_edges(honest.get_norm_histograms()[segment.name]))
        assert next_segment.norm_limit <= max(largest_norm, decay * segment.norm_limit), segment.name


def test_huge_updates_in_every_round_inflate_neither_limits_nor_parameters(create_simulator):
    """One bank of 25 sends noise at the norm limit in every segment.

    The noise also disturbs the model, which raises the honest norms for about 30 rounds.
    """
    norms = []
    for scale in (0, 1e9):
        simulator, rng = create_simulator(algorithm="fedadam", local_steps=5), np.random.default_rng(0)
        parameter_norms = []
        for round_index in range(40):
            honest, layout = sum_updates(simulator, 3), simulator.result.layout
            total = honest.copy()
            noise = {segment.name: scale * rng.standard_normal(segment.size) for segment in layout.segments}
            total.add_payload(encode_payload(layout, noise, round_index))
            simulator.commit_sum(total)
            assert_limits_follow_honest_norms(simulator.result.layout, honest, 0.9 if round_index else 0)
            parameters = simulator.get_model().parameters
            parameter_norms += [np.linalg.norm(parameters[name]) for name in SCORED_BLOCKS]
        limits = [segment.norm_limit for segment in simulator.result.layout.segments]
        norms.append(np.array(limits + parameter_norms))
    assert np.all(norms[1] <= 8 * norms[0])


def test_false_histograms_barely_change_the_scaling(create_simulator, data_directory):
    attacked = Simulator(TrainingSettings(), data_directory, data_directory.parent / "cache")
    total = sum_updates(attacked, 3)
    upload = {
        segment.name: RowValues(np.arange(1), np.float32([[1e30]]))
        if segment.table_width
        else np.full(segment.size, 1e30, np.float32)
        for segment in total.layout.segments
    }
    total.add_payload(encode_payload(total.layout, upload, 0))
    attacked.commit_sum(total)
    deviations = []
    for simulator in (create_simulator(), attacked):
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
    model, heads = simulator.get_model(), []
    for bank_id in absent_ids:
        assert bank_id not in simulator.private_states
        parameters = simulator.clients[bank_id].personalize_model(model, None)
        simulator.clients[bank_id].write_predictions(model, parameters, tmp_path / f"{bank_id}.parquet")
        heads.append(parameters[HEAD])
    quality = evaluate_predictions(data_directory, tmp_path)
    assert quality == simulator.evaluate(absent_ids)
    assert quality.mean_average_precision > initial
    assert not np.allclose(heads[0], heads[1])


@pytest.mark.parametrize("algorithm", ALGORITHMS)
@pytest.mark.parametrize("head", ["global", "local"])
def test_bank_can_score_with_the_model_of_a_view(create_simulator, algorithm, head):
    simulator = create_simulator(algorithm=algorithm, head=head)
    simulator.run_round(simulator.bank_ids[:3])
    client = simulator.clients[simulator.bank_ids[0]]
    model = read_model_blob(client.export_view_model(simulator.get_view()))
    rows = client.open_bank(model.scaling).train.read(100)
    assert model.header.round == 2
    for name, array in simulator.get_model().parameters.items():
        assert model.parameters[name].size == array.size
    assert simulator.learner.model.score(client.personalize_model(model, None), rows).min() > 0


@pytest.mark.parametrize("budget_bytes", [100_000, 40_000_000])
def test_uploads_fit_the_budget(data_directory, budget_bytes):
    simulator = Simulator(TrainingSettings(), data_directory, data_directory.parent / "cache")
    simulator.result = simulator.server.create_initial_round(budget_bytes)
    simulator.state = simulator.server.load_state([simulator.result.state], simulator.result.view)
    assert 2 * simulator.result.layout.payload_size <= budget_bytes
    for _ in range(4):
        assert not simulator.run_round(simulator.bank_ids[:3])["skipped"]
        assert 3 * simulator.result.layout.payload_size <= budget_bytes


def test_blobs_of_another_job_are_refused(create_simulator):
    simulator, other = create_simulator(), create_simulator(seed=1)
    bank_id = simulator.bank_ids[0]
    with pytest.raises(InputError, match="view belongs to job"):
        simulator.clients[bank_id].train_on_view(other.get_view(), None)
    with pytest.raises(InputError, match="private state belongs to job"):
        simulator.clients[bank_id].train_on_view(simulator.get_view(), other.private_states[bank_id])
    with pytest.raises(InputError, match="committed state belongs to job"):
        simulator.server.merge_round(other.state, sum_updates(other), len(other.bank_ids))
    with pytest.raises(ValueError, match="not a sum of 2 uploads"):
        simulator.server.merge_round(simulator.state, sum_updates(simulator), 2)


def test_unusable_warm_start_is_refused(create_simulator, tmp_path):
    schema, path = create_simulator().schema, str(tmp_path / "model.safetensors")
    save_file(
        {f"parameters.{ENCODER}": np.ones(3, np.float32)},
        path,
        {"schema": msgspec.json.encode(schema).decode()},
    )
    for bad_path, bad_schema, message in (
        (path, msgspec.structs.replace(schema, numeric=schema.numeric[::-1]), "trained with numeric"),
        (path, schema, "values for parameters.encoder"),
        (path + ".missing", schema, "cannot read warm_start"),
    ):
        with pytest.raises(InputError, match=message):
            ServerTrainer(TrainingSettings(warm_start=bad_path), bad_schema).create_initial_round()


@pytest.mark.parametrize("model", ["medium", "fallowmere.missing:create", "fallowmere.errors:missing"])
def test_unknown_model_is_an_input_error(create_simulator, model):
    with pytest.raises(InputError, match=model):
        create_learner(TrainingSettings(model=model), create_simulator().schema)


@pytest.mark.parametrize(
    "table",
    [
        {"upload_bits": 0},
        {"small_upload_bits": 9},
        {"download_bits": 17},
        {"local_steps": 0},
        {"seed": -1},
        {"bits": 1},
    ],
)
def test_invalid_setting_is_named(table):
    with pytest.raises(msgspec.ValidationError, match=next(iter(table))):
        msgspec.convert(table, TrainingSettings)


def test_full_uploads_become_sparse_only_if_the_updates_are(create_simulator):
    sparse, dense = (create_simulator(model="full", algorithm=name) for name in ("fedadam", "noop"))
    for simulator in (sparse, dense):
        assert not any(simulator.run_round(simulator.bank_ids[:3])["skipped"] for _ in range(2))
        assert simulator.result.is_snapshot
    assert all(segment.row_capacity is None for segment in dense.result.layout.segments)
    assert 5 * sparse.result.layout.payload_size < dense.result.layout.payload_size


@pytest.mark.parametrize("bits", [1, 3])
def test_undeclared_encoder_is_dense_and_embedding_sparse_from_the_first_round(create_simulator, bits):
    simulator = create_simulator(algorithm="simfbo", small_upload_bits=bits)
    for _ in range(3):
        segments = {segment.name: segment for segment in simulator.result.layout.segments}
        assert (segments[ENCODER].bits, segments[ENCODER].row_capacity) == (bits, None)
        assert segments[EMBEDDING].row_capacity
        assert simulator.run_round(simulator.bank_ids)["skipped"] == 0
