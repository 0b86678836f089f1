"""What every algorithm in the registry must satisfy, on the fraud model and in both head modes."""

from dataclasses import replace

import numpy as np
import pytest

from fallowmere.bilevel.baselines.private_heads import PRIVATE_HEAD_DEFAULTS
from fallowmere.bilevel.problem import (
    AUXILIARY,
    EFFECTS,
    FLOOR_LOGIT,
    HEAD,
    OFFSETS,
    POSITIVE_RATIO,
    RATE_CALIBRATION,
    SCORED_BLOCKS,
    Support,
)
from fallowmere.bilevel.registry import ALGORITHMS, complete_options, create_algorithm, parse_options
from fallowmere.bilevel.segments import SparseRows
from fallowmere.data.bank import BankData, compute_histograms
from fallowmere.data.encoding.scaling_fit import fit_scaling
from fallowmere.data.files.layout import list_banks
from fallowmere.data.schema import SCHEMA_FILE_NAME, load_schema
from fallowmere.errors import InputError
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.models.fraud import restore_fraud_model
from fallowmere.training.quality import compute_bank_quality
from tests.support.federation import Federation
from tests.support.quadratic import create_banks, create_point

ROUND_COUNT = 8  # More than one iteration of FedNest, so that every phase runs.


@pytest.fixture(scope="module")
def consortium(tmp_path_factory, request):
    row_count = getattr(request, "param", 10_000)
    directory, cache_directory = tmp_path_factory.mktemp("data"), tmp_path_factory.mktemp("cache")
    generate_data(
        directory, GeneratorSettings(bank_count=4, regime="clean", min_rows=row_count, test_frauds=1)
    )
    schema, bank_ids = load_schema(directory / SCHEMA_FILE_NAME), list_banks(directory)
    histograms = sum(
        compute_histograms(directory / name, schema, cache_directory / name) for name in bank_ids
    )
    scaling = fit_scaling(histograms)
    banks = [BankData(directory / name, schema, scaling, cache_directory / name) for name in bank_ids]
    return restore_fraud_model("small", schema, None), banks


@pytest.fixture(params=ALGORITHMS)
def name(request):
    return request.param


@pytest.fixture(params=["global", "local"])
def head(request):
    return request.param


@pytest.fixture
def create_federation(consortium, name, head):
    """`Federation` passes read-only arrays, so every test also checks that no argument is modified."""
    model, banks = consortium

    def create(local_steps=2):
        options = complete_options(name, {}, round_count=3 * ROUND_COUNT, bank_count=len(banks))
        algorithm = create_algorithm(name, head, local_steps, options, model.structure)
        problems = [model.create_problem(bank) for bank in banks]
        return Federation(algorithm, problems, model.initialize(np.random.default_rng(0)))

    return create


def assert_finite_vectors(arrays):
    for key, vector in arrays.items():
        assert (vector.dtype, vector.ndim) == (np.float32, 1), key
        assert np.isfinite(vector).all(), key


def test_uploads_have_announced_sizes_and_all_arrays_are_float32_vectors(create_federation):
    federation = create_federation()
    algorithm = federation.algorithm
    for _ in range(ROUND_COUNT):
        sizes = algorithm.get_upload_sizes(federation.state)
        [upload] = federation.run_round([0])
        assert upload.keys() == sizes.keys()
        for key, declaration in sizes.items():
            if isinstance(declaration, SparseRows):
                assert upload[key].width == declaration.width
                assert (upload[key].indices < declaration.row_count).all()
                upload[key] = upload[key].values.ravel()
            else:
                assert upload[key].size == getattr(declaration, "size", declaration)
        state = federation.state
        for arrays in (
            upload,
            state,
            algorithm.get_view(state),
            algorithm.get_model(state),
            federation.private_states[0],
        ):
            assert_finite_vectors(arrays)


def test_new_instance_continues_bit_for_bit_from_explicit_state(create_federation):
    original = create_federation()
    for round_index in range(ROUND_COUNT):
        resumed = create_federation()
        resumed.state, resumed.private_states = original.state, list(original.private_states)
        for federation in (original, resumed):
            federation.rng = np.random.default_rng(round_index)
            federation.run_round([0, 1])
        np.testing.assert_equal(resumed.state, original.state)
        np.testing.assert_equal(resumed.private_states, original.private_states)


@pytest.mark.parametrize("name", sorted(set(ALGORITHMS) - {"default"}))
def test_baseline_update_depends_on_mean_upload_and_not_on_cohort_size(create_federation):
    def merge_copies(state, upload, count):
        sums = {key: count * value for key, value in upload.items()}
        return federation.algorithm.get_model(federation.algorithm.update_server(state, sums, count)[0])

    federation = create_federation()
    for _ in range(ROUND_COUNT):
        state = federation.state
        [upload] = federation.run_round([0])
        smaller, larger = (merge_copies(state, upload, count) for count in (1, 2))
        for key in SCORED_BLOCKS:
            np.testing.assert_allclose(larger[key], smaller[key], atol=1e-5)


@pytest.mark.parametrize("name", sorted(set(ALGORITHMS) - {"default"}))  # See test_default.py for that one.
def test_private_blocks_are_never_uploaded(create_federation, head):
    private_blocks = {OFFSETS, HEAD, AUXILIARY} if head == "local" else {OFFSETS}
    federation = create_federation()
    for _ in range(ROUND_COUNT):
        [upload] = federation.run_round([0])
        assert not private_blocks & {key.rpartition("/")[2] for key in upload}


def test_bank_that_never_contributed_gets_a_model(create_federation, consortium, head):
    federation = create_federation()
    for _ in range(2 * ROUND_COUNT):
        federation.run_round([0])
    member, outsider = federation.personalize(0), federation.personalize(1)
    optional_names = (EFFECTS, FLOOR_LOGIT, POSITIVE_RATIO, RATE_CALIBRATION)
    assert {key: vector.size for key, vector in outsider.items() if key not in optional_names} == {
        key: consortium[0].block_sizes[key] for key in SCORED_BLOCKS
    }
    assert_finite_vectors(outsider)
    assert np.array_equal(member[HEAD], outsider[HEAD]) == (head == "global")


def test_training_ranks_frauds_far_better_than_chance(create_federation, consortium, name):
    model, banks = consortium
    index = int(np.argmax([bank.trusted.positive_count for bank in banks]))
    federation = create_federation(local_steps=10)
    for _ in range(10 * ROUND_COUNT if name == "fednest" else 3 * ROUND_COUNT):
        federation.run_round([index])
    rows = banks[index].train.read(20_000)
    quality = compute_bank_quality(rows.label > 0, model.score(federation.personalize(index), rows))
    assert quality.average_precision > 2 * quality.fraud_rate


@pytest.mark.parametrize("consortium", [2000], indirect=True)
def test_training_on_small_banks_ranks_frauds_far_better_than_chance(create_federation, consortium, name):
    test_training_ranks_frauds_far_better_than_chance(create_federation, consortium, name)


class DenseSample:
    """A sample without active rows: it takes and returns full blocks."""

    support = Support()

    def __init__(self, sample):
        self.sample = sample

    def __getattr__(self, method_name):
        def evaluate(point, *arguments):
            support = self.sample.support
            result = getattr(self.sample, method_name)(support.gather_point(point), *arguments)
            return {key: support.expand(key, compact, point[key].size) for key, compact in result.items()}

        return evaluate


class DenseProblem:
    def __init__(self, problem):
        self.problem = problem

    def draw_sample(self, rng, batch_count):
        return DenseSample(self.problem.draw_sample(rng, batch_count))


@pytest.mark.parametrize("name", ["fedbioacc", "fednest"])
def test_momentum_and_correction_move_rows_that_no_batch_reads(create_federation):
    sparse, dense = create_federation(), create_federation()
    dense.problems = [DenseProblem(problem) for problem in dense.problems]
    for round_index in range(ROUND_COUNT):
        for federation in (sparse, dense):
            federation.run_round([round_index % 4])
    for key, vector in dense.state.items():
        np.testing.assert_allclose(sparse.state[key], vector, atol=1e-4, err_msg=key)


def test_unknown_option_is_refused_by_name(name):
    with pytest.raises(InputError, match="no_such_option"):
        create_algorithm(name, "global", 1, {"no_such_option": 1})


@pytest.mark.parametrize("value", [-1.0, float("nan"), float("inf"), "fast"])
def test_invalid_step_size_is_refused(value):
    with pytest.raises(InputError, match="encoder_step"):
        create_algorithm("fedavg", "global", 1, {"encoder_step": value})


def test_unknown_algorithm_is_refused_with_the_known_names():
    with pytest.raises(InputError, match=r"'fedprox'.*fedadam"):
        create_algorithm("fedprox", "global", 1, {})


def test_private_head_defaults_apply_only_to_private_heads_and_yield_to_options():
    for name, defaults in PRIVATE_HEAD_DEFAULTS.items():
        private_options = parse_options(name, "local", {})
        assert {key: getattr(private_options, key) for key in defaults} == defaults
        assert parse_options(name, "global", {}) == ALGORITHMS[name][1]()
        assert parse_options(name, "local", {"encoder_step": 123.0}).encoder_step == 123


@pytest.mark.parametrize(
    ("name", "half_weight_batches", "expected_weights"),
    [
        ("fedavg", 0, (1, 1)),
        ("fedavg", 10, (0.5, 0.9)),
        ("fedavg", 1e6, (10, 90)),
        ("trusted-only", 10, (1, 1)),
    ],
)
def test_single_level_mean_is_weighted_by_the_size_of_the_noisy_data(
    name, half_weight_batches, expected_weights
):
    rng = np.random.default_rng(0)
    banks = [
        replace(bank, batches_per_epoch=count)
        for bank, count in zip(create_banks(rng, 2), (9, 89), strict=True)
    ]
    options = {"encoder_step": 0.1, "embedding_step": 0.1, "head_step": 0.1}
    algorithm = create_algorithm(name, "global", 1, options | {"half_weight_batches": half_weight_batches})
    start = create_point(rng)
    view = algorithm.get_view(algorithm.initialize(start))
    first, second = (algorithm.update_client(view, {}, bank, rng)[0] for bank in banks)
    means = algorithm.compute_mean_changes({key: first[key] + second[key] for key in first})
    gradients = [algorithm.compute_gradient(bank, start, 0, 0)[HEAD] for bank in banks]
    expected = -0.1 * np.average(gradients, axis=0, weights=expected_weights)
    np.testing.assert_allclose(means[HEAD], expected, rtol=1e-3, atol=1e-5)
