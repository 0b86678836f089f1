"""What all baselines share: options, the split into shared and private blocks, and the scored model."""

from collections.abc import Iterable
from typing import ClassVar, Generic, TypeVar

import msgspec
import numpy as np

from fallowmere.bilevel.arrays import (
    apply_head_prior,
    compute_changes,
    create_scalar,
    gather_blocks,
    get_group,
    name_group,
    scatter_blocks,
    select_blocks,
)
from fallowmere.bilevel.optimizers import compute_polynomial_decay, project_onto_ball, update_average
from fallowmere.bilevel.option_types import Count, Decay, Positive, StepSize
from fallowmere.bilevel.problem import (
    AUXILIARY,
    BLOCKS,
    EMBEDDING,
    ENCODER,
    HEAD,
    OFFSETS,
    RATE_CALIBRATION,
    SCORED_BLOCKS,
    WEIGHTING,
    Arrays,
    BilevelProblem,
    HeadMode,
    Sample,
    Support,
)

ROUND = "round"  # The number of server updates so far.


class BaselineOptions(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Options of every baseline. All defaults come from `benchmarks.learning.tuning` (journal/baselines.md).

    Attributes:
        encoder_step, embedding_step, head_step: Step size of one local step on that block.
        average_decay: Decay of the moving average that is scored; 0 scores the last iterate.
        head_warmup_steps: Steps on a private head alone before a bank's round, since the encoder has
            changed since its last one.
        head_fit_steps: Steps on a private head alone before the bank scores rows.
    """

    encoder_step: StepSize = 16.0
    embedding_step: StepSize = 3.0
    head_step: StepSize = 0.3
    average_decay: Decay = 0.9
    head_warmup_steps: Count = 20
    head_fit_steps: Count = 200

    def get_step_sizes(self) -> dict[str, float]:
        """Return the local step size of each trained block."""
        return {ENCODER: self.encoder_step, EMBEDDING: self.embedding_step, HEAD: self.head_step}


class BilevelOptions(BaselineOptions, frozen=True, kw_only=True):
    """Options of every published bilevel method, with the defaults of FedBiO.

    Attributes:
        weighting_step, offsets_step, auxiliary_step: Step size of one local step on that block.
        auxiliary_radius: The auxiliary vector is projected onto a ball of this radius.
    """

    encoder_step: StepSize = 3.8
    embedding_step: StepSize = 2.4
    head_step: StepSize = 0.49
    average_decay: Decay = 0.65
    weighting_step: StepSize = 9.7
    offsets_step: StepSize = 0.065
    auxiliary_step: StepSize = 0.11
    auxiliary_radius: Positive = 7.5

    def get_step_sizes(self) -> dict[str, float]:
        """Return the local step size of all six blocks."""
        return super().get_step_sizes() | {
            WEIGHTING: self.weighting_step,
            OFFSETS: self.offsets_step,
            AUXILIARY: self.auxiliary_step,
        }

    def project_auxiliary(self, point: Arrays) -> Arrays:
        """Return `point` with its auxiliary vector inside the ball."""
        return point | {AUXILIARY: project_onto_ball(point[AUXILIARY], self.auxiliary_radius)}


OptionsT = TypeVar("OptionsT", bound=BaselineOptions)


class Baseline(Generic[OptionsT]):
    """The part of `Algorithm` that does not depend on the update rule.

    The server state holds all six blocks. Its private blocks keep their initial values, from which a
    bank starts until it has its own.
    """

    view_blocks: ClassVar[tuple[str, ...]] = BLOCKS
    fits_noisy_rows: ClassVar[bool] = False  # Whether the encoder follows the gradient of their loss.

    def __init__(self, head: HeadMode, local_steps: int, options: OptionsT) -> None:
        self.head = head
        self.local_steps = local_steps
        self.options = options
        self.step_sizes = options.get_step_sizes()
        private_names = (OFFSETS, HEAD, AUXILIARY) if head == "local" else (OFFSETS,)
        self.private_blocks = tuple(name for name in self.step_sizes if name in private_names)
        self.shared_blocks = tuple(name for name in self.step_sizes if name not in private_names)

    def initialize(self, parameters: Arrays) -> Arrays:
        """Return the initial blocks, their moving average, the round counter and RATE_CALIBRATION."""
        parameters = apply_head_prior(self.head, parameters)
        average = name_group("average", select_blocks(parameters, SCORED_BLOCKS))
        scalars = {ROUND: create_scalar(0), RATE_CALIBRATION: create_scalar(self.fits_noisy_rows)}
        return select_blocks(parameters, self.view_blocks) | average | scalars

    def get_view(self, state: Arrays) -> Arrays:
        """Return the blocks and the round counter."""
        return _select_with_calibration(state, (*self.view_blocks, ROUND))

    def get_upload_sizes(self, state: Arrays) -> dict[str, int]:
        """Return the size of each shared block."""
        return {name: state[name].size for name in self.shared_blocks}

    def get_model(self, state: Arrays) -> Arrays:
        """Return the averaged SCORED_BLOCKS, and what the refit of a private head reads."""
        return _select_with_calibration(state, (WEIGHTING, OFFSETS, ROUND)) | get_group("average", state)

    def personalize(
        self, model: Arrays, private_state: Arrays, problem: BilevelProblem, rng: np.random.Generator
    ) -> Arrays:
        """Return the SCORED_BLOCKS, with a private head refitted to the model's encoder."""
        point = self.fit_private_head(model | private_state, problem, rng, self.options.head_fit_steps)
        return _select_with_calibration(point, SCORED_BLOCKS)

    def compute_gradient(self, sample: Sample, point: Arrays, batch_index: int, round_count: int) -> Arrays:
        """Return the gradient of the loss that the head minimizes after `round_count` rounds."""
        return sample.compute_train_gradient(point, batch_index)

    def fit_private_head(
        self, point: Arrays, problem: BilevelProblem, rng: np.random.Generator, step_count: int
    ) -> Arrays:
        """Return `point` after `step_count` steps on a private head; a global head is left unchanged.

        The head is a polynomial-decay average of the iterates, which removes most of the sampling noise.
        """
        if self.head == "global" or step_count == 0:
            return point
        sample = problem.draw_sample(rng, step_count)
        compact = gather_blocks(sample.support, point)
        average = {HEAD: compact[HEAD].copy()}
        for batch_index in range(step_count):
            gradient = self.compute_gradient(sample, compact, batch_index, get_round_count(point))
            self.take_step(compact, gradient, (HEAD,))
            average = extend_average(average, compact, batch_index + 1, max_decay=1.0)
        return point | scatter_blocks(sample.support, average, point, (HEAD,))

    def prepare_point(
        self, view: Arrays, private_state: Arrays, problem: BilevelProblem, rng: np.random.Generator
    ) -> Arrays:
        """Return the full point from which a bank takes its local steps."""
        return self.fit_private_head(view | private_state, problem, rng, self.options.head_warmup_steps)

    def take_step(self, point: Arrays, directions: Arrays, names: Iterable[str], scale: float = 1.0) -> None:
        """Subtract `scale` times its step size times its direction from each named block, in place."""
        for name in names:
            point[name] -= np.float32(scale * self.step_sizes[name]) * directions[name]

    def split_result(self, support: Support, point: Arrays, start: Arrays) -> tuple[Arrays, Arrays]:
        """Return the shared blocks' change from `start` to the compact `point`, and its private blocks."""
        changes = compute_changes(support, point, start, self.shared_blocks)
        return changes, scatter_blocks(support, point, start, self.private_blocks)

    def finish_round(self, state: Arrays, changes: Arrays) -> Arrays:
        """Return `state` with the entries `changes`, the next moving average and the next round number."""
        next_state = state | changes
        round_count = get_round_count(state) + 1
        update_count = self.count_average_updates(round_count)
        average = extend_average(
            get_group("average", state), next_state, update_count, self.options.average_decay
        )
        return next_state | name_group("average", average) | {ROUND: create_scalar(round_count)}

    def count_average_updates(self, round_count: int) -> int:
        """Return how often `finish_round` is called in the first `round_count` rounds."""
        return round_count


def _select_with_calibration(arrays: Arrays, names: Iterable[str]) -> Arrays:
    """Also select RATE_CALIBRATION. Runs of 9d71605 and before lack it, and so keep their scores."""
    return select_blocks(arrays, (*names, *(arrays.keys() & {RATE_CALIBRATION})))


def get_round_count(arrays: Arrays) -> int:
    """Return the round counter of a state, a view or a model."""
    return int(arrays[ROUND][0])


def extend_average(average: Arrays, blocks: Arrays, update_count: int, max_decay: float) -> Arrays:
    """Return the moving average after its update number `update_count`, which takes in `blocks`.

    The decay grows up to `max_decay`, so the average forgets the initial value even in a short run.
    """
    decay = min(max_decay, compute_polynomial_decay(update_count - 1))
    return {name: update_average(vector, blocks[name], decay) for name, vector in average.items()}


def compute_neumann_series(
    sample: Sample, point: Arrays, batch_indices: Iterable[int], options: BilevelOptions
) -> Arrays:
    """Return `point` with v = step * sum over q of (I - step * H_yy g)^q grad_y f, one term per batch.

    The partial sums satisfy v' = v - step * (H_yy(g) v - grad_y f), starting from v = 0.
    """
    point = point | {AUXILIARY: np.zeros_like(point[AUXILIARY])}
    for batch_index in batch_indices:
        direction = sample.compute_directions(point, batch_index)[AUXILIARY]
        point[AUXILIARY] -= np.float32(options.auxiliary_step) * direction
    return options.project_auxiliary(point)
