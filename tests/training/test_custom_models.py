"""Stored parameters of a custom model are read as they were trained, or refused."""

import sys

import numpy as np
import pyarrow.parquet as pq
import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from fallowmere.bilevel.default.bounds import ENCODER_BOUNDS
from fallowmere.bilevel.problem import ENCODER
from fallowmere.data.reader import iterate_rows
from fallowmere.errors import InputError
from fallowmere.models.pytorch import TorchModel
from fallowmere.serving.export import export_model, load_export
from fallowmere.serving.scorer import Scorer
from fallowmere.training.model_probe import ModelProbe
from fallowmere.training.server import ServerTrainer
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.support import table_model
from tests.support.stored_runs import FIXTURE_DIRECTORY, extract_fixture

MODEL_NAME = "tests.support.table_model:create_model"
EXPORT_DIRECTORY = FIXTURE_DIRECTORY / "custom_export_v1"


@pytest.fixture
def data_directory(tmp_path):
    extract_fixture("run_v1", tmp_path)
    return tmp_path / "data"


@pytest.fixture
def released_export(monkeypatch):
    monkeypatch.setitem(sys.modules, "table_model", table_model)
    return load_export(EXPORT_DIRECTORY)


def test_warm_start_from_format_version_one_keeps_the_embedding_table(data_directory, tmp_path):
    settings = TrainingSettings(model=MODEL_NAME, warm_start=str(EXPORT_DIRECTORY / "model.safetensors"))
    simulator = Simulator(settings, data_directory, tmp_path / "cache")
    if not simulator.get_view().arrays:
        simulator.run_round(simulator.bank_ids)
    model = simulator.get_model()
    [rows] = iterate_rows(data_directory / "bank-a" / "test.parquet", simulator.schema, model.scaling)
    expected = pq.read_table(EXPORT_DIRECTORY / "scores.parquet")["score"].to_numpy()
    np.testing.assert_allclose(simulator.learner.model.score(model.parameters, rows), expected, rtol=1e-2)
    assert simulator.run_round(simulator.bank_ids)["skipped"] == 0


def test_state_of_a_model_with_another_size_is_refused(data_directory, tmp_path, monkeypatch):
    settings = TrainingSettings(model=MODEL_NAME)
    simulator = Simulator(settings, data_directory, tmp_path / "cache")
    monkeypatch.setattr(table_model, "TABLE_SIZE", 32)
    with pytest.raises(InputError, match="has 128 embedding parameters"):
        ServerTrainer(settings, simulator.schema).load_state([simulator.result.state])


@pytest.mark.parametrize("use", ["resume", "train", "personalize", "write_predictions", "export", "predict"])
def test_edited_model_of_the_same_size_is_refused(data_directory, tmp_path, monkeypatch, use):
    settings = TrainingSettings(model=MODEL_NAME)
    simulator = Simulator(settings, data_directory, tmp_path / "cache")
    snapshot = simulator.result.state
    simulator.run_round(simulator.bank_ids)
    model = simulator.get_model()
    export_model(model, None, tmp_path / "export")

    def use_stored_run():
        restarted = Simulator(settings, data_directory, tmp_path / "cache")
        client = restarted.clients["bank-a"]
        {
            "resume": lambda: restarted.server.load_state([snapshot]),
            "train": lambda: client.train_on_view(simulator.get_view(), None),
            "personalize": lambda: client.personalize_model(model, None),
            "write_predictions": lambda: client.write_predictions(
                model, model.parameters, tmp_path / "scores.csv"
            ),
            "export": lambda: export_model(model, None, tmp_path / "export"),
            "predict": lambda: Scorer(load_export(tmp_path / "export")),
        }[use]()

    use_stored_run()
    forward = table_model.Encoder.forward
    monkeypatch.setattr(table_model.Encoder, "forward", lambda *arguments: forward(*arguments).relu())
    with pytest.raises(InputError, match="computes other scores"):
        use_stored_run()


@pytest.mark.parametrize("returns_nan", [False, True])
def test_edit_of_a_model_that_rejects_negative_parameters_is_noticed(
    data_directory, tmp_path, monkeypatch, returns_nan
):
    simulator = Simulator(TrainingSettings(model=MODEL_NAME), data_directory, tmp_path / "cache")
    model, schema = simulator.learner.model, simulator.get_model().header.schema
    score, forward = type(model).score, table_model.Encoder.forward

    def score_within_domain(model, parameters, rows):
        if parameters[ENCODER].min() < 0:
            if returns_nan:
                return np.full(len(rows), np.nan, np.float32)
            raise ValueError("a parameter is outside its domain")
        return score(model, parameters, rows)

    monkeypatch.setattr(type(model), "score", score_within_domain)
    stored = ModelProbe(MODEL_NAME, model, schema).scores
    monkeypatch.setattr(table_model.Encoder, "forward", lambda *arguments: -forward(*arguments))
    with pytest.raises(InputError, match="computes other scores"):
        ModelProbe(MODEL_NAME, model, schema).check_scores(stored)


def test_model_that_rejects_random_parameters_trains(data_directory, tmp_path, monkeypatch):
    settings = TrainingSettings(model=MODEL_NAME)
    model_type = type(Simulator(settings, data_directory, tmp_path / "cache").learner.model)
    score = model_type.score

    def score_within_domain(model, parameters, rows):
        if parameters[ENCODER].std() > 0.6:
            raise ValueError("a parameter is outside its domain")
        return score(model, parameters, rows)

    monkeypatch.setattr(model_type, "score", score_within_domain)
    simulator = Simulator(settings, data_directory, tmp_path / "cache")
    simulator.run_round(simulator.bank_ids)
    assert simulator.run_round(simulator.bank_ids)["skipped"] == 0
    export_model(simulator.get_model(), None, tmp_path / "export")


class GaussianBins(nn.Module):
    def __init__(self, column_count):
        super().__init__()
        self.centers = nn.Parameter(torch.linspace(-2, 2, 8).repeat(column_count, 1))
        self.widths = nn.Parameter(torch.full((column_count, 8), 1.0))
        self.layers = nn.Sequential(nn.Flatten(), nn.Linear(8 * column_count, 32), nn.GELU())

    def forward(self, transactions):
        distribution = torch.distributions.Normal(self.centers, self.widths, validate_args=True)
        return self.layers(distribution.cdf(transactions.numeric[..., None]))


class RestrictedGain(nn.Module):
    """Multiplies 32 features by `compute_gain` of the encoder's first 32 parameters."""

    def __init__(self, column_count, initial_value, compute_gain):
        super().__init__()
        self.values = nn.Parameter(torch.full((32,), initial_value))
        self.layer, self.compute_gain = nn.Linear(column_count, 32), compute_gain

    def forward(self, transactions):
        return self.layer(transactions.numeric).tanh() * self.compute_gain(self.values)


def check_probabilities(values):
    return torch.distributions.Bernoulli(values, validate_args=True).probs


@pytest.fixture
def create_simulator(data_directory, tmp_path, monkeypatch):
    def create_with_encoder(encoder_type, *arguments, **settings):
        def create_model(schema):
            return TorchModel(
                lambda: encoder_type(schema.numeric_width, *arguments), lambda: nn.Linear(32, 1)
            )

        monkeypatch.setattr(table_model, "create_model", create_model)
        return Simulator(TrainingSettings(model=MODEL_NAME, **settings), data_directory, tmp_path / "cache")

    return create_with_encoder


def run_applied_rounds(simulator, round_count):
    for _ in range(round_count):
        assert simulator.run_round(simulator.bank_ids)["skipped"] == 0


def test_parameters_that_must_be_positive_survive_the_prior(create_simulator):
    simulator = create_simulator(GaussianBins)
    run_applied_rounds(simulator, 70)
    size = 8 * simulator.schema.numeric_width
    widths = simulator.get_model().parameters[ENCODER][size : 2 * size]
    assert widths.std() > 0.01
    assert widths.min() > 0


@pytest.mark.parametrize("head", ["local", "global"])
@pytest.mark.parametrize(
    ("initial_value", "compute_gain"),
    [
        pytest.param(0.01, torch.sqrt, id="positive"),
        pytest.param(-0.01, lambda values: (-values).sqrt(), id="negative"),
        pytest.param(0.99, check_probabilities, id="probability"),
        pytest.param(2.02, lambda values: (values - 2.001).sqrt(), id="bound_rounds_outside_domain"),
    ],
)
def test_steps_stay_within_the_domain_of_the_model(create_simulator, head, initial_value, compute_gain):
    simulator = create_simulator(RestrictedGain, initial_value, compute_gain, head=head)
    run_applied_rounds(simulator, 12)
    for parameters in (
        simulator.get_model().parameters,
        simulator.learner.algorithm.get_view_model(simulator.get_view().arrays),
    ):
        values = torch.tensor(parameters[ENCODER][:32])
        assert compute_gain(values).isfinite().all()
    assert values.std() > 1e-4


def test_warm_start_keeps_values_near_the_boundary_of_the_domain(create_simulator, tmp_path):
    simulator = create_simulator(RestrictedGain, 0.001, torch.sqrt)
    run_applied_rounds(simulator, 2)
    expected = simulator.get_model().parameters[ENCODER]
    export_model(simulator.get_model(), None, tmp_path / "export")
    path = tmp_path / "export" / "model.safetensors"
    simulator = create_simulator(RestrictedGain, 1.0, torch.sqrt, warm_start=str(path))
    run_applied_rounds(simulator, 1)
    parameters = simulator.learner.algorithm.get_view_model(simulator.get_view().arrays)
    np.testing.assert_allclose(parameters[ENCODER], expected, rtol=1e-2)
    run_applied_rounds(simulator, 10)


def test_model_that_accepts_all_values_gets_no_bounds(create_simulator):
    assert ENCODER_BOUNDS not in create_simulator(RestrictedGain, 1.0, torch.exp).state.get_arrays()


class SegmentVariances(nn.Module):
    def __init__(self, column_count):
        super().__init__()
        self.table = nn.Embedding.from_pretrained(torch.full((2, 32), 0.01), freeze=False)
        self.layer = nn.Linear(column_count, 32)

    def forward(self, transactions):
        return self.layer(transactions.numeric) * self.table(transactions.segment % 2).sqrt()


def test_embedding_table_stays_within_the_domain_of_the_model(create_simulator):
    run_applied_rounds(create_simulator(SegmentVariances), 12)


@pytest.mark.parametrize("algorithm", ["fedadam", "simfbo"])
def test_baseline_stays_within_the_domain_of_the_model(create_simulator, algorithm):
    simulator = create_simulator(RestrictedGain, 1e-4, torch.sqrt, algorithm=algorithm)
    run_applied_rounds(simulator, 12)
    assert simulator.get_model().parameters[ENCODER][:32].min() < 0
    assert simulator.evaluate().mean_average_precision > 0


def test_run_without_a_probe_gets_one_in_its_next_round(data_directory, tmp_path, monkeypatch):
    simulator = Simulator(TrainingSettings(model=MODEL_NAME), data_directory, tmp_path / "cache")
    simulator.state.header = replace(simulator.state.header, probe_scores=UNSET)
    run_applied_rounds(simulator, 2)
    model, forward = simulator.get_model(), table_model.Encoder.forward
    monkeypatch.setattr(table_model.Encoder, "forward", lambda *arguments: forward(*arguments).relu())
    with pytest.raises(InputError, match="computes other scores"):
        export_model(model, None, tmp_path / "export")


def test_export_without_a_probe_gets_one_when_it_is_exported(released_export, tmp_path, monkeypatch):
    export_model(released_export, None, tmp_path / "export")
    forward = table_model.Encoder.forward
    monkeypatch.setattr(table_model.Encoder, "forward", lambda *arguments: forward(*arguments).relu())
    with pytest.raises(InputError, match="computes other scores"):
        Scorer(load_export(tmp_path / "export"))


def add_noise(features):
    return features + 0.1 * torch.randn_like(features)


def add_numpy_noise(features):
    return features + torch.tensor(np.random.default_rng().normal(size=features.shape), dtype=torch.float32)


def test_unedited_model_with_functional_dropout_is_accepted(data_directory, tmp_path, monkeypatch):
    forward = table_model.Encoder.forward
    monkeypatch.setattr(
        table_model.Encoder, "forward", lambda *inputs: nn.functional.dropout(forward(*inputs))
    )
    simulator = Simulator(TrainingSettings(model=MODEL_NAME), data_directory, tmp_path / "cache")
    run_applied_rounds(simulator, 2)
    export_model(simulator.get_model(), None, tmp_path / "export")


@pytest.mark.parametrize("perturb_features", [add_noise, add_numpy_noise])
def test_random_model_neither_trains_nor_scores(
    released_export, data_directory, tmp_path, monkeypatch, perturb_features
):
    forward = table_model.Encoder.forward
    monkeypatch.setattr(table_model.Encoder, "forward", lambda *inputs: perturb_features(forward(*inputs)))
    with pytest.raises(InputError, match="is random"):
        Simulator(TrainingSettings(model=MODEL_NAME), data_directory, tmp_path / "cache")
    with pytest.raises(InputError, match="is random"):
        Scorer(released_export)


def test_edit_that_adds_random_numbers_is_refused(data_directory, tmp_path, monkeypatch):
    model = Simulator(TrainingSettings(model=MODEL_NAME), data_directory, tmp_path / "cache").get_model()
    forward = table_model.Encoder.forward
    monkeypatch.setattr(table_model.Encoder, "forward", lambda *inputs: add_noise(forward(*inputs)))
    with pytest.raises(InputError, match="is random"):
        export_model(model, None, tmp_path / "export")
