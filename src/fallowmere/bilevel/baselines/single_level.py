"""Baselines that minimize one loss and leave the example weights uniform."""

from typing import TypeVar

import numpy as np

from fallowmere.bilevel.algorithm import STATISTICS
from fallowmere.bilevel.arrays import (
    create_scalar,
    create_zeros,
    gather_blocks,
    name_group,
    select_blocks,
)
from fallowmere.bilevel.baselines.base import (
    Baseline,
    BaselineOptions,
    get_round_count,
)
from fallowmere.bilevel.optimizers import AdamMoments, update_adam
from fallowmere.bilevel.option_types import Count, Decay, Positive, StepSize
from fallowmere.bilevel.problem import (
    EMBEDDING,
    OFFSETS,
    SCORED_BLOCKS,
    WEIGHTING,
    Arrays,
    BilevelProblem,
    Sample,
)


class FedAvgOptions(BaselineOptions, frozen=True, kw_only=True):
    """Options of FedAvg.

    Attributes:
        half_weight_batches: A bank whose noisy rows fill this many batches has about half the weight of a
            very large bank. 0 weights banks equally; a large value weights them in proportion to their size.
    """

    half_weight_batches: StepSize = 35.0


class FedAdamOptions(FedAvgOptions, frozen=True, kw_only=True):
    """Options of FedAdam.

    Attributes:
        server_step: Adam's step size for the dense encoder and the head.
        server_embedding_step: Adam's step size for the embeddings.
        first_decay, second_decay, epsilon: See `update_adam`.
    """

    encoder_step: StepSize = 1.0
    embedding_step: StepSize = 1.0
    server_step: Positive = 0.03
    server_embedding_step: Positive = 0.09
    first_decay: Decay = 0.5
    second_decay: Decay = 0.99
    epsilon: Positive = 3e-5


class TrustedOnlyOptions(FedAdamOptions, frozen=True, kw_only=True):
    """Options of FedAdam on the trusted rows. Banks have equal weight, whatever `half_weight_batches` is."""

    encoder_step: StepSize = 0.76
    embedding_step: StepSize = 0.068
    head_step: StepSize = 2.1
    server_step: Positive = 0.031
    server_embedding_step: Positive = 0.087
    first_decay: Decay = 0.33
    second_decay: Decay = 0.986
    epsilon: Positive = 1.5e-4


class FineTuningOptions(FedAdamOptions, frozen=True, kw_only=True):
    """Options of FedAdam followed by fine-tuning.

    Attributes:
        pretraining_rounds: Rounds on the noisy rows; all later rounds use the trusted rows.
        finetuning_step, finetuning_embedding_step: The server's step sizes in the later rounds.
    """

    encoder_step: StepSize = 1.1
    embedding_step: StepSize = 0.26
    head_step: StepSize = 0.59
    average_decay: Decay = 0.955
    half_weight_batches: StepSize = 18.0
    server_step: Positive = 0.037
    server_embedding_step: Positive = 0.07
    first_decay: Decay = 0.67
    second_decay: Decay = 0.961
    epsilon: Positive = 3.7e-5
    pretraining_rounds: Count = 100
    finetuning_step: StepSize = 0.027
    finetuning_embedding_step: StepSize = 0.047


OptionsT = TypeVar("OptionsT", bound=FedAvgOptions)
AdamOptionsT = TypeVar("AdamOptionsT", bound=FedAdamOptions)


class FedAvg(Baseline[OptionsT]):
    """FedAvg (McMahan et al., 2017) on the noisy rows: local SGD, then w += mean(w_i - w).

    The mean is weighted by `compute_bank_weight`. With private heads this is FedRep (Collins et al., 2021),
    except that the head keeps training while the encoder does.
    """

    view_blocks = (*SCORED_BLOCKS, WEIGHTING, OFFSETS)
    fits_noisy_rows = True

    def uses_trusted_rows(self, round_count: int) -> bool:
        """Return whether banks train on their trusted rows after `round_count` rounds."""
        return False

    def compute_gradient(self, sample: Sample, point: Arrays, batch_index: int, round_count: int) -> Arrays:
        """Return the gradient of the loss on the noisy or on the trusted rows."""
        if self.uses_trusted_rows(round_count):
            return sample.compute_trusted_gradient(point, batch_index)
        return sample.compute_train_gradient(point, batch_index)

    def compute_bank_weight(self, problem: BilevelProblem, round_count: int) -> float:
        """Return a bank's weight in the mean, in (0, 1]. On the trusted rows, banks have equal weight."""
        if self.uses_trusted_rows(round_count):
            return 1.0
        batch_count = 1 + problem.batches_per_epoch
        return batch_count / (batch_count + self.options.half_weight_batches)

    def get_upload_sizes(self, state: Arrays) -> dict[str, int]:
        """Return the size of each shared block and of the bank's weight."""
        return super().get_upload_sizes(state) | {STATISTICS: 1}

    def compute_mean_changes(self, sums: Arrays) -> Arrays:
        """Return the weighted mean change of each shared block."""
        return {name: sums[name] / sums[STATISTICS] for name in self.shared_blocks}

    def update_client(
        self, view: Arrays, private_state: Arrays, problem: BilevelProblem, rng: np.random.Generator
    ) -> tuple[Arrays, Arrays]:
        """Take `local_steps` SGD steps and upload the bank's weight and its weighted changes."""
        start = self.prepare_point(view, private_state, problem, rng)
        sample = problem.draw_sample(rng, self.local_steps)
        point = gather_blocks(sample.support, start)
        for batch_index in range(self.local_steps):
            gradient = self.compute_gradient(sample, point, batch_index, get_round_count(view))
            self.take_step(point, gradient, SCORED_BLOCKS)
        changes, private_blocks = self.split_result(sample.support, point, start)
        weight = create_scalar(self.compute_bank_weight(problem, get_round_count(view)))
        upload = {name: weight * change for name, change in changes.items()}
        return upload | {STATISTICS: weight}, private_blocks

    def update_server(
        self, state: Arrays, sums: Arrays, contributor_count: int
    ) -> tuple[Arrays, dict[str, float]]:
        """Add the mean change."""
        means = self.compute_mean_changes(sums)
        return self.finish_round(state, {name: state[name] + means[name] for name in self.shared_blocks}), {}


class FedAdam(FedAvg[AdamOptionsT]):
    """FedAdam (Reddi et al., 2021) on the noisy rows: local SGD, then w += step * Adam(mean(w_i - w))."""

    def initialize(self, parameters: Arrays) -> Arrays:
        """Return the state of FedAvg and Adam's moments."""
        zeros = create_zeros(select_blocks(parameters, self.shared_blocks))
        return super().initialize(parameters) | name_group("first", zeros) | name_group("second", zeros)

    def get_server_step(self, name: str, round_count: int) -> float:
        """Return Adam's step size for block `name` after `round_count` rounds."""
        return self.options.server_embedding_step if name == EMBEDDING else self.options.server_step

    def update_server(
        self, state: Arrays, sums: Arrays, contributor_count: int
    ) -> tuple[Arrays, dict[str, float]]:
        """Take an Adam step along the mean change."""
        options, round_count, changes = self.options, get_round_count(state), {}
        for name, mean in self.compute_mean_changes(sums).items():
            moments = AdamMoments(state[f"first/{name}"], state[f"second/{name}"])
            step, moments = update_adam(
                mean, moments, round_count + 1, options.first_decay, options.second_decay, options.epsilon
            )
            changes[name] = state[name] + np.float32(self.get_server_step(name, round_count)) * step
            changes[f"first/{name}"], changes[f"second/{name}"] = moments
        return self.finish_round(state, changes), {}


class TrustedOnly(FedAdam[TrustedOnlyOptions]):
    """FedAdam on the trusted rows. The noisy rows have no effect."""

    fits_noisy_rows = False

    def uses_trusted_rows(self, round_count: int) -> bool:
        """Return True."""
        return True


class FineTuning(FedAdam[FineTuningOptions]):
    """FedAdam on the noisy rows for `pretraining_rounds`, and on the trusted rows afterwards."""

    def uses_trusted_rows(self, round_count: int) -> bool:
        """Return whether pretraining has ended."""
        return round_count >= self.options.pretraining_rounds

    def get_server_step(self, name: str, round_count: int) -> float:
        """Return the step size of the current phase."""
        if not self.uses_trusted_rows(round_count):
            return super().get_server_step(name, round_count)
        return self.options.finetuning_embedding_step if name == EMBEDDING else self.options.finetuning_step
