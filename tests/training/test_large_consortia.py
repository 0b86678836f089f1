"""The network of a large consortium, and its further cycle of training."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fallowmere.bilevel.algorithm import CONVERGED
from fallowmere.bilevel.arrays import create_scalar
from fallowmere.bilevel.default import server
from fallowmere.bilevel.default.algorithm import Fallowmere
from fallowmere.bilevel.default.curvature import DIRECTION
from fallowmere.bilevel.default.extension import get_extension
from fallowmere.bilevel.default.options import FallowmereOptions
from fallowmere.bilevel.default.packing import unpack_state
from fallowmere.bilevel.default.settings import Settings
from fallowmere.bilevel.default.state import ServerState
from fallowmere.bilevel.default.structure import DenseLayout
from fallowmere.bilevel.problem import EFFECTS, EMBEDDING, ENCODER
from fallowmere.bilevel.segments import Dense, RowValues
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.generator.transactions import SCHEMA
from fallowmere.protocol.settings import FULL_BUDGET_BYTES
from fallowmere.training import job
from fallowmere.training.job import create_learner, is_large_consortium
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

FULL = TrainingSettings(model="full")


@pytest.mark.parametrize(
    ("bank_count", "cohort_size", "budget_bytes", "expected"),
    [
        (600, 60, FULL_BUDGET_BYTES, True),
        (600, 60, FULL_BUDGET_BYTES // 4, True),
        (600, 60, FULL_BUDGET_BYTES // 10, False),
        (600, 600, FULL_BUDGET_BYTES, False),
        (100, 10, FULL_BUDGET_BYTES, False),
    ],
)
def test_a_large_consortium_has_many_banks_and_the_budget(bank_count, cohort_size, budget_bytes, expected):
    assert is_large_consortium(bank_count, cohort_size, budget_bytes) is expected


def test_only_the_full_model_of_the_default_algorithm_becomes_large():
    usual, large = (create_learner(FULL, SCHEMA, is_large) for is_large in (False, True))
    assert large.dimensions.is_large
    assert large.model.block_sizes[ENCODER] > usual.model.block_sizes[ENCODER]
    assert sum(large.model.block_sizes[name] for name in (ENCODER, EMBEDDING, EFFECTS)) > 4_999_000
    assert b"is_large" not in msgspec.json.encode(usual.dimensions)  # Earlier headers replay unchanged.
    for settings in (TrainingSettings(), TrainingSettings(model="full", algorithm="fedadam")):
        assert (
            create_learner(settings, SCHEMA, True).dimensions == create_learner(settings, SCHEMA).dimensions
        )


def test_a_large_run_learns_and_its_banks_follow_the_stored_dimensions(tmp_path, monkeypatch):
    monkeypatch.setattr(job, "MIN_LARGE_BANK_COUNT", 12)
    generate_data(tmp_path / "data", GeneratorSettings(bank_count=12, seed=100))
    # So few rows make the banks choose the legitimate ones by score.
    settings = msgspec.structs.replace(FULL, options={"legitimate_rows": 2000})
    simulator = Simulator(settings, tmp_path / "data", tmp_path / "cache", is_masked=True, cohort_size=4)
    for client in simulator.clients.values():
        client._learner = create_learner(settings, SCHEMA)
    precisions = []
    for round_count in (1, 20):
        for _ in range(round_count):
            assert simulator.run_round(simulator.draw_cohort(4))["skipped"] == 0
        precisions.append(simulator.evaluate().mean_average_precision)
    assert simulator.get_model().header.dimensions.is_large
    assert precisions[1] > 1.2 * precisions[0]


def create_converged_state(is_large=True, mean_log_count=10.5, step_count=80, **options):
    learner = create_learner(msgspec.structs.replace(FULL, options=options), SCHEMA, is_large)
    state = learner.algorithm.initialize(learner.model.initialize(np.random.default_rng(0)))
    values = {"round": step_count, "census/bank_count": 600, "census/mean_log_count": mean_log_count}
    values |= {"census/contribution_count": 60 * step_count}
    values |= {"stopping/best_round": step_count - 1, CONVERGED: 1}
    return learner.algorithm, state | {name: create_scalar(value) for name, value in values.items()}


def test_the_first_cycle_is_shorter_unless_max_rounds_is_set():
    for arguments, expected in (
        ({}, 80),
        ({"mean_log_count": 8}, 100),
        ({"max_rounds": 150}, 150),
        ({"is_large": False}, 150),
    ):
        algorithm, state = create_converged_state(**arguments)
        assert algorithm.get_progress(state)[1] == expected


def test_the_further_cycle_has_the_networks_length_unless_its_option_is_set():
    for options, expected in (({}, 240), ({"max_extension_rounds": 120}, 200)):
        algorithm, state = create_converged_state(**options)
        assert algorithm.get_progress(state | algorithm.extend_training(state, 1000))[1] == expected


def test_the_structure_scales_the_step_of_each_matrix_and_the_local_steps():
    model, rng = create_learner(FULL, SCHEMA, True).model, np.random.default_rng(0)
    parameters, plain = model.initialize(rng), replace(model.structure, step_factors={}, local_step_factor=1)
    steps, local_shares = [], []
    for structure in (model.structure, plain):
        algorithm = Fallowmere("local", 8, FallowmereOptions(), structure)
        state, rng = algorithm.initialize(parameters), np.random.default_rng(1)
        sums = {
            name: rng.standard_normal(item.size, np.float32) * name.startswith(DIRECTION)
            if isinstance(item, Dense)
            else RowValues(np.zeros(0, np.intp), np.zeros((0, item.width), np.float32))
            for name, item in algorithm.get_upload_sizes(state).items()
        }
        changes = algorithm.update_server(state, sums, 1)[0]
        state |= {name: array for name, array in changes.items() if isinstance(array, np.ndarray)}
        matrices = DenseLayout({ENCODER: model.encoder_shapes}).split_matrices(state["momentum/step"])
        steps.append([np.linalg.norm(matrix) for matrix in matrices])
        local_shares.append(algorithm.get_view(state)["local_step"][0] / state["step_size"][0])
    assert np.divide(*steps) == pytest.approx([2, 1, 1, 1] * 2, rel=0.01)
    assert np.divide(*local_shares) == pytest.approx(1 / 3, rel=0.01)


def test_an_extension_raises_the_steps_and_ends_at_its_own_horizon():
    algorithm, state = create_converged_state(step_count=150, max_extension_rounds=200)
    extended = state | algorithm.extend_training(state, 200)
    assert not extended[CONVERGED][0]
    assert algorithm.get_progress(extended)[:2] == (150, 350)
    settings = Settings("local", 8, FallowmereOptions(), None, extension=get_extension(extended))
    steps = [unpack_state(ServerState, extended | {"round": create_scalar(n)}) for n in (150, 160, 349)]
    first, peak, last = (server.compute_schedule(settings, step) for step in steps)
    assert (first, last) == pytest.approx((0.1, 0.1))
    assert peak > 0.9
    assert algorithm.extend_training(extended | {CONVERGED: create_scalar(1)}, 1000) == {}


@pytest.mark.parametrize(
    ("arguments", "max_step_count"),
    [
        ({"is_large": False, "step_count": 150}, 500),
        ({"mean_log_count": 6, "step_count": 150}, 500),
        ({"mean_log_count": 8, "step_count": 100}, 500),
        ({"step_count": 50}, 500),
        ({"max_extension_rounds": 0}, 500),
        ({}, 79),
    ],
    ids=["usual network", "few frauds", "repeated rows", "stopped early", "turned off", "small budget"],
)
def test_a_run_is_not_extended_without_a_likely_gain(arguments, max_step_count):
    algorithm, state = create_converged_state(**arguments)
    assert algorithm.extend_training(state, max_step_count) == {}
