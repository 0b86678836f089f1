"""An ensemble is scored as one network, and trained as separate members."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fallowmere.bilevel.problem import AUXILIARY, CORRECTION, ENCODER, HEAD, NOISE
from fallowmere.data.rows import Rows
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.generator.transactions import SCHEMA
from fallowmere.models.dimensions import Dimensions
from fallowmere.models.fraud import FraudModel
from fallowmere.models.fraud.members import MemberMap
from fallowmere.models.fraud.network import Network
from fallowmere.training.added_columns import _widen_first_layer
from fallowmere.training.job import create_learner
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

MEMBER_COUNT = 3
DIMENSIONS = Dimensions(
    embedding_rows=500,
    embedding_width=4,
    knot_count=4,
    hidden_widths=(72, 48, 24),
    segment_rows=20,
    direct_count=12,
    member_count=MEMBER_COUNT,
)
NETWORK = Network(24, 5, DIMENSIONS)


def create_parameters(rng):
    sizes = FraudModel(NETWORK).block_sizes
    return {name: 0.2 * rng.standard_normal(size, np.float32) for name, size in sizes.items()}


def create_rows(rng, numeric_width=24, count=200):
    return Rows(
        rng.standard_normal((count, numeric_width), np.float32),
        rng.integers(500, size=(count, 5)).astype(np.uint32),
        rng.integers(20, size=count),
        np.zeros(count, np.int64),
        np.zeros(count, np.float32),
    )


def compute_member_logits(network, parameters, rows):
    logits = []
    for index in range(network.member_count):
        own = MemberMap(network, index).select_point({name: parameters[name] for name in (ENCODER, HEAD)})
        tables = {name: parameters[name] for name in ("embedding", "effects")}
        logits.append(FraudModel(network.member).compute_logits(own | tables, rows))
    return np.array(logits)


def test_the_logit_is_the_mean_of_the_members_logits():
    rng = np.random.default_rng(0)
    parameters, rows = create_parameters(rng), create_rows(rng)
    logits = compute_member_logits(NETWORK, parameters, rows)
    assert logits.std(axis=0).mean() > 0.1
    expected = logits.mean(axis=0)
    np.testing.assert_allclose(FraudModel(NETWORK).compute_logits(parameters, rows), expected, atol=1e-4)


@pytest.mark.parametrize("name", [HEAD, NOISE, CORRECTION, AUXILIARY])
def test_a_gradient_is_expanded_by_the_transposed_map(name):
    rng, member = np.random.default_rng(1), MemberMap(NETWORK, 1)
    values = create_parameters(rng)[name][: NETWORK.head_width - 1 if name == AUXILIARY else None]
    selected = member.select_block(name, values)
    gradient = rng.standard_normal(selected.size, np.float32)
    assert member.expand_gradient(name, gradient) @ values == pytest.approx(gradient @ selected, rel=1e-3)


def test_an_added_column_changes_no_member():
    rng, wider = np.random.default_rng(2), Network(26, 5, DIMENSIONS)
    parameters, rows = create_parameters(rng), create_rows(rng, 26)
    widened = parameters | {ENCODER: _widen_first_layer(parameters[ENCODER], NETWORK, wider)}
    earlier_rows = replace(rows, numeric=np.delete(rows.numeric, [12, 25], axis=1))
    np.testing.assert_allclose(
        compute_member_logits(wider, widened, rows),
        compute_member_logits(NETWORK, parameters, earlier_rows),
        atol=1e-4,
    )


def test_widths_that_the_members_cannot_divide_are_refused():
    text = msgspec.json.encode(DIMENSIONS).replace(b"72", b"70")
    with pytest.raises(msgspec.ValidationError, match="multiples of member_count"):
        msgspec.json.decode(text, type=Dimensions)


@pytest.mark.parametrize("head", ["local", "global"])
def test_each_member_learns_by_itself(tmp_path, head):
    generate_data(tmp_path / "data", GeneratorSettings(bank_count=6, seed=100))
    settings = TrainingSettings(head=head)
    learner = create_learner(settings, SCHEMA).resize(
        msgspec.structs.replace(DIMENSIONS, embedding_rows=16384)
    )
    simulator = Simulator(settings, tmp_path / "data", tmp_path / "cache", learner, is_masked=True)
    for _ in range(20):
        simulator.run_round(simulator.bank_ids)
    model = simulator.get_model()
    rows = (
        simulator.clients["bank-0000"]
        .open_bank(model.scaling)
        .train.sample(np.random.default_rng(0), 50, 2000)
    )
    logits = compute_member_logits(learner.model.network, model.parameters, rows)
    margins = logits[:, rows.label > 0].mean(axis=1) - logits[:, rows.label == 0].mean(axis=1)
    assert margins.min() > 0.5
    assert margins.min() > 0.6 * margins.max()
    assert np.corrcoef(logits)[0, 1] < 0.999
