"""The PyTorch adapter, with finite differences as the reference for its derivatives."""

import numpy as np
import pytest
import torch
from torch import nn

from fallowmere.bilevel.problem import AUXILIARY, EMBEDDING, ENCODER, HEAD, OFFSETS, WEIGHTING, Mixture
from fallowmere.data.rows import Rows
from fallowmere.errors import InputError
from fallowmere.models.pytorch import TorchModel
from fallowmere.models.pytorch.autograd import convert_blocks
from fallowmere.models.pytorch.model import compute_weights
from fallowmere.models.stratified import BatchLayout

ROW_COUNT, TRAIN_COUNT = 24, 16


class Encoder(nn.Module):
    def __init__(self):
        super().__init__()
        self.table = nn.Embedding(7, 2)
        self.layers = nn.Sequential(nn.Linear(5, 4), nn.Dropout(0.5), nn.Tanh())

    def forward(self, transactions):
        embedded = self.table(transactions.categorical[:, 0] % 7)
        return self.layers(torch.cat([transactions.numeric, embedded], dim=1))


def create_model(output_width=1, **options):
    return TorchModel(Encoder, lambda: nn.Linear(4, output_width), **options)


@pytest.fixture
def rows():
    rng = np.random.default_rng(0)
    return Rows(
        numeric=rng.standard_normal((ROW_COUNT, 3), np.float32),
        categorical=rng.integers(2**32, size=(ROW_COUNT, 1), dtype=np.uint32),
        segment=np.zeros(ROW_COUNT, np.int64),
        source=rng.integers(3, size=ROW_COUNT),
        label=rng.integers(2, size=ROW_COUNT).astype(np.float32),
    )


def create_sample(model, rows):
    return model.create_sample(rows, BatchLayout(TRAIN_COUNT, np.full(ROW_COUNT, 0.1, np.float32)))


def draw_point(model, seed):
    rng = np.random.default_rng(seed)
    return {name: rng.standard_normal(size, np.float32) for name, size in model.block_sizes.items()}


def differentiate(function, point, name, direction, step=1e-2):
    """Return the central difference of `function` along `direction` in block `name`."""
    high, low = (function(point | {name: point[name] + sign * step * direction}) for sign in (1, -1))
    return (high - low) / (2 * step)


def test_parameters_are_split_into_blocks():
    sizes = create_model().block_sizes
    assert [sizes[name] for name in (ENCODER, EMBEDDING, HEAD, AUXILIARY)] == [24, 14, 6, 6]
    assert create_model().encoder_shapes == [(4, 5), (1, 4)]


def test_initialization_depends_only_on_the_generator():
    torch_state = torch.get_rng_state()
    first, repeated, other = (create_model().initialize(np.random.default_rng(seed)) for seed in (0, 0, 1))
    np.testing.assert_equal(first, repeated)
    assert not np.array_equal(first[ENCODER], other[ENCODER])
    assert {name: vector.size for name, vector in first.items()} == create_model().block_sizes
    assert torch.equal(torch.get_rng_state(), torch_state)


@pytest.mark.parametrize("name", [ENCODER, EMBEDDING, WEIGHTING, OFFSETS, HEAD, AUXILIARY])
def test_directions_match_finite_differences(rows, name):
    model = create_model(trusted_loss=lambda logits, labels: (logits.sigmoid() - labels) ** 2, ridge=0.1)
    sample, point, direction = create_sample(model, rows), draw_point(model, 1), draw_point(model, 2)[name]

    def compute_train_loss(values):
        return sample.compute_train_loss(convert_blocks(values), 0).item()

    def compute_trusted_loss(values):
        return sample.compute_trusted_loss(convert_blocks(values), 0).item()

    def compute_product(values):
        return float(sample.compute_train_gradient(values, 0)[HEAD] @ point[AUXILIARY])

    train, trusted, product = (
        differentiate(function, point, HEAD if name == AUXILIARY else name, direction)
        for function in (compute_train_loss, compute_trusted_loss, compute_product)
    )
    mixed = (0.35 if name == EMBEDDING else 0.7) * trusted - 0.4 * product + 0.2 * train
    expected = {WEIGHTING: -product, OFFSETS: -product, HEAD: train, AUXILIARY: product - trusted}.get(
        name, mixed
    )
    actual = sample.compute_directions(point, 0, Mixture(0.7, 0.4, 0.2, 0.5))[name] @ direction
    assert abs(expected) > 0.01
    assert actual == pytest.approx(expected, rel=0.01)


def test_weights_have_mean_one_in_each_class(rows):
    weights = compute_weights(convert_blocks(draw_point(create_model(), 1)), rows).detach().numpy()
    assert weights.std() > 0.05
    assert [weights[rows.label == label].mean() for label in (0, 1)] == pytest.approx([1, 1])


def test_shift_applies_to_every_logit(rows):
    model = create_model()
    point = draw_point(model, 1)
    shifted = model.shift_logits(point[HEAD], 2)
    difference = model.compute_logits(point | {HEAD: shifted}, rows) - model.compute_logits(point, rows)
    np.testing.assert_allclose(difference, 2, atol=1e-5)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"output_width": 2}, "one logit for each"),
        ({"train_loss": nn.BCEWithLogitsLoss()}, 'reduction="none"'),
    ],
)
def test_wrong_shapes_are_explained(rows, options, message):
    model = create_model(**options)
    with pytest.raises(InputError, match=message):
        create_sample(model, rows).compute_directions(draw_point(model, 1), 0)


def attend_to_tokens(features, rate):
    tokens = features.view(-1, 2, 2)
    return nn.functional.scaled_dot_product_attention(tokens, tokens, tokens, None, rate).flatten(1)


def attend_with_heads(features, rate):
    tokens, identity = features.view(-1, 2, 2).transpose(0, 1), torch.eye(2)
    weights = identity.repeat(3, 1), None, None, None, False, rate, identity, None
    outputs, _ = nn.functional.multi_head_attention_forward(tokens, tokens, tokens, 2, 1, *weights)
    return outputs.transpose(0, 1).flatten(1)


@pytest.mark.parametrize(
    "apply_dropout",
    [
        nn.functional.dropout,
        nn.functional.dropout1d,
        lambda features, rate: torch.dropout(features, rate, True),
        lambda features, rate: nn.functional.rrelu(features, training=rate > 0),
        attend_to_tokens,
        attend_with_heads,
    ],
)
def test_functional_dropout_has_no_effect(rows, monkeypatch, apply_dropout):
    model, forward = create_model(), Encoder.forward
    point = draw_point(model, 0)

    def compute_outputs(rate):
        monkeypatch.setattr(Encoder, "forward", lambda *inputs: apply_dropout(forward(*inputs), rate))
        directions = create_sample(model, rows).compute_directions(point, 0)
        return np.concatenate([model.score(point, rows), *directions.values()])

    np.testing.assert_allclose(compute_outputs(0.5), compute_outputs(0.0), rtol=1e-5, atol=1e-6)


class MixtureHead(nn.Module):
    """Its parameters are a gain of any sign, a positive variance and a probability."""

    def __init__(self):
        super().__init__()
        self.gain, self.variance, self.share = (nn.Parameter(torch.tensor([0.5])) for _ in range(3))

    def forward(self, features):
        return self.gain * features[:, 0] + self.variance.sqrt() * features[:, 1] + self.share.logit()


def create_head_point(model, *values):
    return draw_point(model, 0) | {HEAD: np.array([*values, 0], np.float32)}


def test_only_a_parameter_that_must_be_positive_is_reflected(rows):
    model = TorchModel(Encoder, MixtureHead)
    invalid, valid = (create_head_point(model, -2, variance, 0.5) for variance in (-0.3, 0.3))
    np.testing.assert_allclose(model.score(invalid, rows), model.score(valid, rows), rtol=1e-5)
    assert np.isnan(model.remove_inferred_bounds().score(invalid, rows)).all()


@pytest.mark.parametrize(("share", "expected_share"), [(0.4, 0.4), (1.1, 0.7), (-0.2, 0.4), (50, 0.1)])
def test_declared_bounds_hold_in_the_head(rows, share, expected_share):
    model = TorchModel(Encoder, MixtureHead, bounds={"head.share": (0.1, 0.9)})
    point, expected = (create_head_point(model, 1, 1, value) for value in (share, expected_share))
    unbounded = TorchModel(Encoder, MixtureHead)
    np.testing.assert_allclose(model.score(point, rows), unbounded.score(expected, rows), rtol=1e-5)
    assert np.isfinite(create_sample(model, rows).compute_directions(point, 0)[HEAD]).all()


@pytest.mark.parametrize(
    ("bounds", "message"),
    [({"share": (0, 1)}, "head.share"), ({"head.share": (0.6, 1)}, "initial values of 'head.share'")],
)
def test_invalid_bounds_are_refused(bounds, message):
    with pytest.raises(InputError, match=message):
        TorchModel(Encoder, MixtureHead, bounds=bounds)


def test_sparse_embedding_has_the_gradients_of_a_dense_one(rows):
    def create_sparse_encoder():
        encoder = Encoder()
        encoder.table = nn.Embedding(7, 2, sparse=True)
        return encoder

    models = create_model(), TorchModel(create_sparse_encoder, lambda: nn.Linear(4, 1))
    dense, sparse = (
        create_sample(model, rows).compute_train_gradient(draw_point(model, 0), 0) for model in models
    )
    np.testing.assert_array_equal(sparse[EMBEDDING], dense[EMBEDDING])
