"""The federated hypergradient against its closed form on a heterogeneous quadratic problem."""

import numpy as np
import pytest

from fallowmere.bilevel.problem import AUXILIARY, HEAD
from fallowmere.bilevel.registry import create_algorithm
from tests.support.federation import Federation
from tests.support.quadratic import (
    DEFAULT_OPTIONS,
    OUTER_SIZE,
    PinnedBank,
    compute_hypergradient,
    compute_outer_loss,
    create_banks,
    create_point,
    get_point,
    join_outer,
)

HEADS = ("global", "local")
SERVER_SCALES = ("server_scale", "server_embedding_scale", "server_inner_scale")
STEPS = {
    "encoder_step": 0.1,
    "embedding_step": 0.1,
    "weighting_step": 0.1,
    "head_step": 0.5,
    "auxiliary_step": 0.5,
    "auxiliary_radius": 1e3,
    "head_warmup_steps": 0,
}
FEDBIO_OPTIONS = {"neumann_terms": 30}
# Local steps and options. Methods without drift correction are unbiased only with one local step.
CONFIGURATIONS = {
    "default": (20, DEFAULT_OPTIONS),
    "fedbio": (1, STEPS | FEDBIO_OPTIONS),
    "fedbioacc": (1, STEPS | FEDBIO_OPTIONS),
    "simfbo": (1, STEPS | dict.fromkeys(SERVER_SCALES, 0.5)),
    "fednest": (
        10,
        STEPS
        | {
            "head_step": 0.15,
            "neumann_steps": 29,
            "outer_steps": 3,
            "gradient_batches": 1,
            "head_warmup_steps": 20,
        },
    ),
}


@pytest.fixture
def banks():
    return create_banks(np.random.default_rng(0), 3)


@pytest.fixture
def start():
    return create_point(np.random.default_rng(1))


def compute_relative_error(estimate, expected):
    return np.linalg.norm(estimate - expected) / np.linalg.norm(expected)


def create_federation(name, head, problems, start):
    return Federation(create_algorithm(name, head, *CONFIGURATIONS[name]), problems, start)


@pytest.mark.parametrize("head", HEADS)
def test_closed_form_matches_finite_differences(banks, start, head):
    x = join_outer(start)
    differences = [
        (compute_outer_loss(banks, head, x + step) - compute_outer_loss(banks, head, x - step)) / 2e-4
        for step in 1e-4 * np.eye(OUTER_SIZE)
    ]
    np.testing.assert_allclose(compute_hypergradient(banks, head, x), differences, atol=1e-6)


def test_head_modes_have_different_hypergradients(banks, start):
    global_gradient, local_gradient = (
        compute_hypergradient(banks, head, join_outer(start)) for head in HEADS
    )
    assert compute_relative_error(local_gradient, global_gradient) > 0.5


@pytest.mark.parametrize("head", HEADS)
@pytest.mark.parametrize("name", CONFIGURATIONS)
def test_estimate_at_fixed_outer_point_matches_closed_form(banks, start, name, head):
    pinned_banks = [PinnedBank(bank) for bank in banks]
    federation = create_federation(name, head, pinned_banks, start)
    federation.run_rounds(12 * len(federation.algorithm.phases) if name == "fednest" else 120)
    estimate = np.mean([bank.estimate for bank in pinned_banks], axis=0)
    assert compute_relative_error(estimate, compute_hypergradient(banks, head, join_outer(start))) < 0.005


@pytest.mark.parametrize("head", HEADS)
@pytest.mark.parametrize("name", CONFIGURATIONS)
def test_training_reaches_stationary_point_of_outer_loss(banks, start, name, head):
    federation = create_federation(name, head, banks, start)
    federation.run_rounds(50 * len(federation.algorithm.phases) if name == "fednest" else 200)
    initial, final = (
        compute_hypergradient(banks, head, join_outer(point)) for point in (start, get_point(federation))
    )
    assert np.linalg.norm(final) < 0.03 * np.linalg.norm(initial)


def test_simfbo_normalization_is_unbiased_under_unequal_local_steps(banks, start):
    """With vanishing local step sizes, a round must apply the plain mean of the banks' directions."""
    options = STEPS | dict.fromkeys(
        ("encoder_step", "embedding_step", "weighting_step", "head_step", "auxiliary_step"), 1e-7
    )
    server = create_algorithm("simfbo", "global", 10, options | dict.fromkeys(SERVER_SCALES, 1e6))
    state = server.initialize(start)
    uploads = [
        create_algorithm("simfbo", "global", local_steps, options).update_client(
            server.get_view(state), {}, bank, None
        )[0]
        for local_steps, bank in zip((1, 5, 40), banks, strict=True)
    ]
    sums = {name: sum(upload[name] for upload in uploads) for name in uploads[0]}
    next_state, _ = server.update_server(state, sums, len(banks))
    for name in (HEAD, AUXILIARY):
        expected = np.mean([bank.compute_directions(start, 0)[name] for bank in banks], axis=0)
        np.testing.assert_allclose(state[name] - next_state[name], expected, atol=1e-3)
