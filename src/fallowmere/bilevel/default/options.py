"""The hyperparameters of the default algorithm. journal/joint-search.md has their tuning."""

from typing import Annotated

import msgspec

from fallowmere.bilevel.option_types import Count, Decay, Positive, StepSize
from fallowmere.bilevel.problem import AUXILIARY, ENCODER, HEAD, OFFSETS, WEIGHTING

Share = Annotated[float, msgspec.Meta(ge=0, le=1)]


class FallowmereOptions(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Options of `Fallowmere`.

    Attributes:
        train_coefficient, hypergradient_coefficient: The encoder follows this mixture of the gradient of
            the weighted training loss and the hypergradient. The example weights follow only the latter.
            Without the training loss, the fraud model diverges unless `local_decay_rounds` is very large.
        indirect_share: The share of the hypergradient's Hessian term that the encoder follows. At 1 the
            hypergradient is exact, and a small consortium overfits sooner.
        trusted_half_life: The hypergradient's coefficient is halved at a bank that has contributed to this
            many rounds, so that the encoder does not memorize the bank's trusted rows.
        trusted_embedding_share: The share of the trusted gradient that reaches the embedding at first. It
            shrinks by the cube of that factor, since the embedding would memorize the trusted frauds.
        encoder_step, weighting_step, offsets_step: The size of a local step on that block.
        offsets_retention: What a bank keeps of its private source offsets from one contribution to the next.
            At 1 they fit the bank's few trusted frauds, and put most weight on one source.
        inner_step: The size of a local step on the head and the auxiliary vector, if the curvature allows it.
        local_decay_rounds: Local steps on the shared blocks, and so their drift, are halved after this
            many rounds of banks without a cached direction; a round of fewer than 30 banks counts less.
            A very large value keeps them constant.
        max_step_multiple: A bank whose training loss has a weight above 1 splits each local step into that
            many smaller ones, up to this number, while its examples are new. 1 gives all banks equal work.
        max_direction_norm: A local direction is clipped to this norm, block by block.
        auxiliary_radius: The auxiliary vector is projected onto a ball of this radius.
        correction: The share of a bank's drift that its local steps correct; 0 turns variance reduction off.
        direction_momentum: The share of that correction that the upload carries: STORM's momentum.
        absence_decay: What a bank keeps, for each round that it misses, of its cached direction and of its
            private head. 1 lets stale state in.
        shrinkage: The ridge penalty that pulls a private head toward the prior, after division by 1 plus the
            number of batches that the bank's distinct examples fill.
        head_fit_steps: Steps on a private head before the bank scores rows. They follow the training loss
            plus `hypergradient_coefficient` times the trusted loss.
        spectral_step: The spectral norm of the server's step on each encoder matrix.
        spectral_damping: Singular values below this share of the running mean are not amplified.
        initial_momentum, server_momentum: The decay of the moving average that the spectral step follows
            goes from the first to the second.
        embedding_step: The size of the embedding's one step a round, while the examples are new.
        max_embedding_change: The limit on one embedding value's change in a round.
        half_importance_batches: The training loss of a bank whose distinct examples fill this many batches
            has half the weight of that of a very large bank.
        weighting_scale: Multiplies the mean local change of the weight model.
        weight_decay, weighting_decay: The share by which the dense layers and the weight model shrink
            each round. The weight model learns from the few trusted rows alone, and needs more.
        input_penalty: The ridge penalty on the encoder's first matrix; stronger for inputs of little use.
        embedding_penalty: The L1 penalty on the embedding, which holds a category at 0 unless several frauds
            support it. These four apply in full only to few examples that are reused often.
        step_decay_rounds: The server's outer steps shrink as 1 / sqrt(1 + round / step_decay_rounds).
        annealing_start: Once the epochs exceed this number and the rounds half of it, the outer steps
            shrink quadratically, which limits how far a long run can overfit a small consortium.
        divergence_ratio: A held-out loss of this many times its moving average causes a rollback.
    """

    train_coefficient: StepSize = 1.0
    hypergradient_coefficient: StepSize = 0.6
    indirect_share: Share = 0.25
    trusted_half_life: Positive = 10.0
    trusted_embedding_share: Share = 0.25

    encoder_step: StepSize = 0.7
    weighting_step: StepSize = 5.0
    offsets_step: StepSize = 6.0
    offsets_retention: Share = 0.7
    inner_step: StepSize = 0.5
    local_decay_rounds: Positive = 25.0
    max_step_multiple: Annotated[float, msgspec.Meta(ge=1, le=100)] = 4.0
    max_direction_norm: Positive = 1.0
    auxiliary_radius: Positive = 10.0

    correction: Share = 0.95
    direction_momentum: Share = 0.4
    absence_decay: Share = 0.7
    shrinkage: StepSize = 0.2
    head_fit_steps: Count = 100

    spectral_step: StepSize = 0.31
    spectral_damping: Positive = 0.1
    initial_momentum: Decay = 0.5
    server_momentum: Decay = 0.9
    embedding_step: StepSize = 1900.0
    max_embedding_change: Positive = 0.28
    half_importance_batches: Positive = 80.0
    weighting_scale: StepSize = 3.5
    weight_decay: Share = 0.05
    weighting_decay: Share = 0.15
    input_penalty: StepSize = 1.2e-3
    embedding_penalty: StepSize = 0.025
    step_decay_rounds: Positive = 45.0
    annealing_start: Positive = 25.0
    divergence_ratio: Annotated[float, msgspec.Meta(gt=1, le=1e9)] = 2.0

    def get_local_steps(self, step_scale: float, curvature: float) -> dict[str, float]:
        """Return the size of a local step on each dense block, given the inner problem's `curvature`."""
        inner_step = self.inner_step / max(1.0, self.inner_step * curvature)
        steps = {
            ENCODER: self.encoder_step,
            WEIGHTING: self.weighting_step,
            OFFSETS: self.offsets_step,
            HEAD: inner_step,
            AUXILIARY: inner_step,
        }
        return {name: step_scale * step for name, step in steps.items()}

    def compute_shrinkage(self, batches_per_epoch: float) -> float:
        """Return the ridge penalty on a private head: a fixed prior, which more examples outweigh."""
        return self.shrinkage / (1 + batches_per_epoch)

    def compute_local_decay(self, uncorrected_rounds: float) -> float:
        """Return the factor on the local steps on the shared blocks."""
        return 1 / (1 + (uncorrected_rounds / self.local_decay_rounds) ** 2)
