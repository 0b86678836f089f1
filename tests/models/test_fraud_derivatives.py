"""Every derivative of the NumPy fraud model against PyTorch autograd on an independent forward pass."""

import numpy as np
import pytest

from fallowmere.bilevel.problem import (
    AUXILIARY,
    BLOCKS,
    EFFECTS,
    EMBEDDING,
    ENCODER,
    HEAD,
    OFFSETS,
    SCORED_BLOCKS,
    WEIGHTING,
    Mixture,
)
from fallowmere.data.rows import Rows
from fallowmere.models.dimensions import Dimensions
from fallowmere.models.fraud import FraudModel
from fallowmere.models.fraud.network import DIRECT_SCALE, Network
from fallowmere.models.fraud.sample import RIDGE
from fallowmere.models.fraud.weights import SOURCE_COUNT
from fallowmere.models.stratified import BatchLayout

torch = pytest.importorskip("torch")

TRAIN_COUNT, TRUSTED_COUNT, BATCH_COUNT = 13, 7, 3
BATCH_SIZE = TRAIN_COUNT + TRUSTED_COUNT


def create_network(numeric_width, categorical_count, table_shape, hidden_widths, segment_rows, **others):
    rows, width = table_shape
    sizes = {"hidden_widths": hidden_widths, "segment_rows": segment_rows, "knot_count": 0} | others
    return Network(
        numeric_width, categorical_count, Dimensions(embedding_rows=rows, embedding_width=width, **sizes)
    )


NETWORKS = {
    "mixed": create_network(6, 3, (97, 2), (9, 6), 15, knot_count=4, direct_count=3),
    "no_numeric": create_network(0, 1, (50, 4), (5,), 19),
    "three_layers": create_network(2, 2, (7, 3), (4, 7, 3), 12),
}


class Case:
    """Random rows and a random point, with the two losses written in float64 PyTorch on full blocks."""

    def __init__(self, network, fraud_share):
        rng, count = np.random.default_rng(0), BATCH_COUNT * BATCH_SIZE
        self.network, self.model = network, FraudModel(network)
        self.rows = Rows(
            numeric=rng.standard_normal((count, network.numeric_width), np.float32),
            categorical=rng.integers(2**32, size=(count, network.categorical_count), dtype=np.uint32),
            segment=rng.choice([0, 3, 4, 500], count),
            source=rng.choice([0, 2, 5, SOURCE_COUNT + 7], count),
            label=(rng.random(count) < fraud_share).astype(np.float32),
        )
        coefficients = rng.random(BATCH_SIZE, np.float32)
        self.coefficients = torch.tensor(coefficients).double()
        self.sample = self.model.create_sample(self.rows, BatchLayout(TRAIN_COUNT, coefficients))
        self.point = {
            name: 0.4 * rng.standard_normal(size, np.float32) for name, size in self.model.block_sizes.items()
        }
        self.blocks = {name: torch.tensor(self.point[name]).double().requires_grad_() for name in BLOCKS}

    def compute_features(self, rows):
        table = self.blocks[EMBEDDING].view(-1, self.network.dimensions.embedding_width)
        embedded = table[rows.categorical.astype(np.int64) % len(table)].flatten(1)
        numeric = torch.tensor(rows.numeric)
        columns = numeric[:, : numeric.shape[1] // 2]
        ramps = [
            (columns * slope - offset).clamp(-0.5, 0.5)
            for slope, offset in zip(*self.network.ramps, strict=True)
        ]
        values = torch.cat([numeric, embedded, *ramps], dim=1)
        shapes = self.model.encoder_shapes
        for shape, flat in zip(shapes, self.blocks[ENCODER].split([a * b for a, b in shapes]), strict=True):
            values = values @ flat.view(shape)[:-1] + flat.view(shape)[-1]
            values = values * (1 + values / torch.sqrt(1 + values**2)) / 2
        return torch.cat([values, DIRECT_SCALE * columns[:, : self.network.dimensions.direct_count]], dim=1)

    def compute_logits(self, rows):
        head = self.blocks[HEAD].view(-1, self.network.head_width)
        shared_scale, segment_scale = self.network.head_scales.tolist()
        own = (
            shared_scale * head[0]
            + segment_scale * head[1 + rows.segment % self.network.dimensions.segment_rows]
        )
        return (own[:, :-1] * self.compute_features(rows)).sum(1) + own[:, -1]

    def compute_weights(self, rows):
        labels = rows.label.astype(np.int64)
        groups = 2 + 2 * (rows.source % SOURCE_COUNT) + labels
        weighting = self.blocks[WEIGHTING].view(-1, self.network.head_width)
        own = weighting[labels] + weighting[groups]
        features = torch.nn.functional.normalize(self.compute_features(rows).detach())
        confidence = torch.sigmoid(
            (own[:, :-1] * features).sum(1) + own[:, -1] + self.blocks[OFFSETS][groups]
        )
        return confidence / torch.stack([confidence[labels == label].mean() for label in labels])

    def compute_losses(self, batch_index):
        """Return g and f."""
        rows = self.rows[batch_index * BATCH_SIZE : (batch_index + 1) * BATCH_SIZE]
        losses = self.coefficients * torch.nn.functional.binary_cross_entropy_with_logits(
            self.compute_logits(rows), torch.tensor(rows.label).double(), reduction="none"
        )
        active_rows = np.unique([0, *(1 + self.rows.segment % self.network.dimensions.segment_rows)])
        penalty = RIDGE / 2 * self.blocks[HEAD].view(-1, self.network.head_width)[active_rows].square().sum()
        train_loss = losses[:TRAIN_COUNT] @ self.compute_weights(rows[:TRAIN_COUNT]) + penalty
        return train_loss, losses[TRAIN_COUNT:].sum()

    def differentiate(self, loss, name):
        return torch.autograd.grad(loss, self.blocks[name], create_graph=True, materialize_grads=True)[0]

    def assert_matches(self, method_name, arguments, expected):
        support = self.sample.support
        actual = getattr(self.sample, method_name)(support.gather_point(self.point), *arguments)
        assert actual.keys() == expected.keys()
        for name, vector in expected.items():
            assert actual[name].dtype == np.float32
            assert vector.abs().max() > 1e-3, name
            full = support.expand(name, actual[name], self.point[name].size)
            np.testing.assert_allclose(full, vector.detach(), rtol=1e-3, atol=2e-4, err_msg=name)


@pytest.fixture(params=[(name, 0.4) for name in NETWORKS] + [("mixed", 0.0), ("mixed", 1.0)], ids=str)
def case(request):
    name, fraud_share = request.param
    return Case(NETWORKS[name], fraud_share)


@pytest.mark.parametrize("mixture", [Mixture(), Mixture(0, 1, 0), Mixture(0.3, 0.7, 1.1, 0.2)], ids=str)
def test_directions_match_autograd(case, mixture):
    train_loss, trusted_loss = case.compute_losses(batch_index=1)
    head_gradient = case.differentiate(train_loss, HEAD)
    product = head_gradient @ case.blocks[AUXILIARY].detach()
    rest = mixture.train * train_loss - mixture.indirect * product
    embedding_trusted = mixture.trusted * mixture.trusted_embedding_share
    expected = {
        ENCODER: case.differentiate(rest + mixture.trusted * trusted_loss, ENCODER),
        EMBEDDING: case.differentiate(rest + embedding_trusted * trusted_loss, EMBEDDING),
        WEIGHTING: case.differentiate(-product, WEIGHTING),
        OFFSETS: case.differentiate(-product, OFFSETS),
        HEAD: head_gradient,
        AUXILIARY: case.differentiate(product - trusted_loss, HEAD),
    }
    case.assert_matches("compute_directions", (1, mixture), expected)


def test_gradients_of_both_losses_match_autograd(case):
    losses = case.compute_losses(batch_index=2)
    for method_name, loss in zip(("compute_train_gradient", "compute_trusted_gradient"), losses, strict=True):
        case.assert_matches(
            method_name, (2,), {name: case.differentiate(loss, name) for name in SCORED_BLOCKS}
        )


def test_scores_and_weights_on_full_blocks_match_reference(case):
    # A sample's derivatives serve the baselines, which leave EFFECTS at zero.
    effects = torch.tensor(case.point[EFFECTS][case.rows.categorical % len(case.point[EFFECTS])]).sum(1)
    expected_scores = torch.sigmoid(case.compute_logits(case.rows) + effects).detach()
    np.testing.assert_allclose(case.model.score(case.point, case.rows), expected_scores, rtol=1e-4)
    expected_weights = case.compute_weights(case.rows).detach()
    np.testing.assert_allclose(case.model.compute_weights(case.point, case.rows), expected_weights, rtol=1e-4)
