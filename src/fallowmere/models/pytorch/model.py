"""A user's PyTorch encoder, head and losses as a `fallowmere.models.model.Model`.

    logit  = head(encoder(transactions)) + bias
    weight = sigmoid(weighting[label, source] + offsets[label, source]), with mean 1 in each class
    g      = sum over noisy rows of coefficient * weight * train_loss + ridge / 2 * |head parameters|^2
    f      = sum over trusted rows of coefficient * trusted_loss

Batches, coefficients and calibration are those of the built-in model. `bias` is the last entry of the HEAD
block; the adapter adds it so that calibration can shift the logits of any head.
"""

import copy
import threading
from collections.abc import Callable, Mapping
from functools import partial
from typing import NamedTuple, TypeAlias

import numpy as np
import torch
from torch import Tensor, nn

from fallowmere.bilevel.problem import (
    AUXILIARY,
    EMBEDDING,
    ENCODER,
    HEAD,
    OFFSETS,
    WEIGHTING,
    Arrays,
    BilevelProblem,
    Vector,
)
from fallowmere.data.bank import BankData
from fallowmere.data.rows import Rows
from fallowmere.errors import InputError
from fallowmere.models.fraud.weights import WEIGHTING_ROWS, get_weighting_indices
from fallowmere.models.input_limits import apply_input_limits
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.models.pytorch.autograd import AutogradSample, Tensors, convert_blocks
from fallowmere.models.pytorch.bounds import Interval, reflect_parameters, resolve_bounds, run_within_domain
from fallowmere.models.pytorch.dropout import NoDropoutMode
from fallowmere.models.stratified import BatchLayout, StratifiedProblem

RowLoss: TypeAlias = Callable[[Tensor, Tensor], Tensor]
"""Maps logits [n] and 0/1 float labels [n] to the loss of each row [n]."""
_RNG_LOCK = threading.Lock()  # Several runs construct models at once, and PyTorch has one generator.


class Transactions(NamedTuple):
    """The input of an encoder. It has no source, which can leak the label and is absent when scoring.

    Attributes:
        numeric: float32 [n, schema.numeric_width]: scaled values, then null indicators.
        categorical: int64 [n, len(schema.categorical)]: 32-bit hashes; take them modulo the table size.
        segment: int64 [n]: the segment's rank by frequency; take it modulo the table size.
    """

    numeric: Tensor
    categorical: Tensor
    segment: Tensor


def compute_cross_entropy(logits: Tensor, labels: Tensor) -> Tensor:
    """Return the binary cross-entropy of each row."""
    return nn.functional.binary_cross_entropy_with_logits(logits, labels, reduction="none")


class TorchModel:
    """Trains any differentiable encoder and head with any algorithm, in both head modes.

    The modules run in evaluation mode, since a batch must give the same result when it is evaluated twice.
    Buffers and parameters without `requires_grad` keep the values that the constructors give them.

    Args:
        create_encoder: Returns a module from `Transactions` to features.
        create_head: Returns a module from features to logits, [n] or [n, 1]. The inner problem is strongly
            convex if the logits are linear in its parameters and `train_loss` is convex.
        train_loss: The loss of a noisy row. It must be twice differentiable.
        trusted_loss: The loss of a trusted row.
        ridge: The coefficient of the penalty on the head.
        bounds: The minimum and the maximum of parameters by name, such as `encoder.widths` or `head.weight`.
            The modules get only values within them.
    """

    def __init__(
        self,
        create_encoder: Callable[[], nn.Module],
        create_head: Callable[[], nn.Module],
        train_loss: RowLoss = compute_cross_entropy,
        trusted_loss: RowLoss = compute_cross_entropy,
        ridge: float = 1e-3,
        bounds: Mapping[str, Interval] | None = None,
    ) -> None:
        self._constructors = (create_encoder, create_head)
        self._train_loss, self._trusted_loss, self._ridge = train_loss, trusted_loss, ridge
        self._network = self._create_network(seed=0)
        self._shapes = {
            block: {name: parameter.shape for name, parameter in parameters.items()}
            for block, parameters in group_parameters(self._network).items()
        }
        initial = {
            name: parameter.detach()
            for name, parameter in self._network.named_parameters()
            if parameter.requires_grad
        }
        self._bounds = resolve_bounds(bounds or {}, initial)
        self._positive_parameters = {
            name: values
            for name, values in initial.items()
            if name not in self._bounds and values.numel() and (values > 0).all()
        }

    def remove_inferred_bounds(self) -> "TorchModel":
        """Return this model as its code defines it: a negative value may give an error or NaN."""
        model = copy.copy(self)
        model._positive_parameters = {}
        return model

    @property
    def block_sizes(self) -> dict[str, int]:
        """The size of each block."""
        sizes = {
            block: sum(shape.numel() for shape in shapes.values()) for block, shapes in self._shapes.items()
        }
        head_size = sizes[HEAD] + 1
        return sizes | {
            WEIGHTING: WEIGHTING_ROWS,
            OFFSETS: WEIGHTING_ROWS,
            HEAD: head_size,
            AUXILIARY: head_size,
        }

    @property
    def encoder_shapes(self) -> list[tuple[int, int]]:
        """Each dense parameter as a matrix with one row for each output unit, or a vector as one row."""
        shapes = self._shapes[ENCODER].values()
        return [(shape[0], shape[1:].numel()) if len(shape) > 1 else (1, shape.numel()) for shape in shapes]

    def initialize(self, rng: np.random.Generator) -> Arrays:
        """Return the parameters of new modules, constructed under a seed from `rng`, and zeros elsewhere."""
        blocks = {block: np.zeros(size, np.float32) for block, size in self.block_sizes.items()}
        for block, parameters in group_parameters(self._create_network(int(rng.integers(2**63)))).items():
            values = torch.cat(
                [torch.zeros(0), *(parameter.detach().ravel() for parameter in parameters.values())]
            )
            blocks[block][: len(values)] = values.numpy()
        return blocks

    def create_problem(self, bank: BankData) -> BilevelProblem:
        """Return the bilevel problem on one bank's data."""
        return StratifiedProblem(self, bank, has_input_limits=True)

    def score(self, parameters: Arrays, rows: Rows) -> Vector:
        """Return the fraud probability of each row."""
        return apply_sigmoid(self.compute_logits(parameters, rows))

    def compute_logits(self, parameters: Arrays, rows: Rows) -> Vector:
        """Return the logit of each row."""
        with torch.no_grad():
            return self._run_network(convert_blocks(parameters), apply_input_limits(rows, parameters)).numpy()

    def shift_logits(self, head: Vector, shift: float) -> Vector:
        """Return `head` with its bias raised by `shift`."""
        return np.append(head[:-1], head[-1] + np.float32(shift))

    def create_sample(self, rows: Rows, layout: BatchLayout) -> AutogradSample:
        """Return the losses on `rows`, which holds the batches one after another."""
        batch_size, train_count = len(layout.coefficients), layout.train_count
        batches = [rows[start : start + batch_size] for start in range(0, len(rows), batch_size)]
        coefficients = torch.tensor(layout.coefficients)

        def compute_train_loss(blocks: Tensors, batch_index: int) -> Tensor:
            batch = batches[batch_index][:train_count]
            losses = compute_weights(blocks, batch) * self._compute_losses(self._train_loss, blocks, batch)
            return coefficients[:train_count] @ losses + self._ridge / 2 * blocks[HEAD].square().sum()

        def compute_trusted_loss(blocks: Tensors, batch_index: int) -> Tensor:
            batch = batches[batch_index][train_count:]
            return coefficients[train_count:] @ self._compute_losses(self._trusted_loss, blocks, batch)

        return AutogradSample(compute_train_loss, compute_trusted_loss)

    def _create_network(self, seed: int) -> nn.Sequential:
        with _RNG_LOCK, torch.random.fork_rng(devices=[]):
            torch.manual_seed(seed)
            network = nn.Sequential(*(construct() for construct in self._constructors)).eval()
        for module in network.modules():
            if isinstance(module, nn.Embedding | nn.EmbeddingBag):
                # The weights are views of one flat block, through which autograd passes no sparse gradient.
                module.sparse = False
        return network

    def _run_network(self, blocks: Tensors, rows: Rows) -> Tensor:
        parameters: Tensors = {}
        for block, shapes in self._shapes.items():
            sizes = [shape.numel() for shape in shapes.values()]
            parts = torch.split(blocks[block], [*sizes, len(blocks[block]) - sum(sizes)])
            parameters |= {name: part.view(shapes[name]) for name, part in zip(shapes, parts, strict=False)}
        transactions = Transactions(
            torch.tensor(rows.numeric),
            torch.tensor(rows.categorical.astype(np.int64)),
            torch.tensor(rows.segment),
        )
        logits = run_within_domain(
            partial(self._call_modules, transactions),
            reflect_parameters(parameters, self._bounds),
            self._positive_parameters,
        )
        if logits.shape not in ((len(rows),), (len(rows), 1)):
            raise InputError(
                f"the head must return one logit for each of {len(rows)} rows, not {tuple(logits.shape)}"
            )
        return logits.ravel() + blocks[HEAD][-1]

    def _call_modules(self, transactions: Transactions, parameters: Tensors) -> Tensor:
        rng_state = torch.get_rng_state()
        logits: Tensor = torch.func.functional_call(self._network, parameters, (transactions,))
        if not rng_state.equal(torch.get_rng_state()):  # The mode would slow down all other models.
            with NoDropoutMode():
                logits = torch.func.functional_call(self._network, parameters, (transactions,))
        return logits

    def _compute_losses(self, compute_loss: RowLoss, blocks: Tensors, rows: Rows) -> Tensor:
        losses = compute_loss(self._run_network(blocks, rows), torch.tensor(rows.label))
        if losses.shape != (len(rows),):
            raise InputError(
                f"a loss must return one value for each of {len(rows)} rows, not {tuple(losses.shape)}; "
                'pass reduction="none" to a PyTorch loss'
            )
        return losses


def group_parameters(network: nn.Sequential) -> dict[str, Tensors]:
    """Return the trainable parameters of (encoder, head) by block. Embedding tables get their own block."""
    encoder, head = network
    tables = [module for module in encoder.modules() if isinstance(module, nn.Embedding | nn.EmbeddingBag)]
    blocks_by_id = {id(table.weight): EMBEDDING for table in tables}
    blocks_by_id |= {id(parameter): HEAD for parameter in head.parameters()}
    groups: dict[str, Tensors] = {ENCODER: {}, EMBEDDING: {}, HEAD: {}}
    for name, parameter in network.named_parameters():
        if parameter.requires_grad:
            groups[blocks_by_id.get(id(parameter), ENCODER)][name] = parameter
    return groups


def compute_weights(blocks: Tensors, rows: Rows) -> Tensor:
    """Return the weight of each noisy row, with mean 1 in each class."""
    labels, sources = torch.tensor(get_weighting_indices(rows)).unbind(dim=1)
    confidence = torch.sigmoid((blocks[WEIGHTING] + blocks[OFFSETS])[sources])
    class_sums = torch.zeros(2).index_add(0, labels, confidence)
    return confidence * labels.bincount(minlength=2)[labels] / class_sums[labels]
