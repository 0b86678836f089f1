"""The hyperparameters of the default algorithm. journal/second-order-default.md has their tuning."""

from typing import Annotated

import msgspec

from fallowmere.bilevel.option_types import Decay, Positive, PositiveCount, StepSize

DEFAULT_MAX_ROUNDS = 150

Share = Annotated[float, msgspec.Meta(ge=0, le=1)]


class FallowmereOptions(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Options of `Fallowmere`.

    Attributes:
        max_rounds: The limit on the horizon: the round until which the steps shrink, and the run ends.
            By default it is the model's `Structure.max_rounds`.
        max_extension_rounds: The limit on the further training of a large consortium; 0 turns it off.
            By default it is the model's `Structure.max_extension_rounds`.
        server_step: The server's step on the dense matrices, as a multiple of the Newton step.
        max_change: The limit on the root mean square singular value of that step on a matrix.
        momentum: The decay of the server's Nesterov momentum.
        damping: The share of its mean eigenvalue that is added to each Kronecker factor.
        local_step: The sum of a round's local step sizes, as a multiple of the server's last one.
        correction: The share of a bank's drift that its local steps correct; 0 turns variance reduction off.
        direction_momentum: The share of that correction that the upload carries: STORM's momentum.
        table_step: Multiplies the steps on the tables.
        source_step: The norm of the server's step on the source weights.
        prior_scale: Multiplies every prior that the evidence sets.
        train_weight, trusted_weight: The encoder follows the gradient of the training loss and the
            hypergradient. These are the weights of one noisy and of one trusted fraud, summed over a run.
        fraud_rows, legitimate_rows: The most noisy rows with each label that a bank draws in a round, with
            the built-in model.
    """

    max_rounds: PositiveCount | None = None
    max_extension_rounds: Annotated[int, msgspec.Meta(ge=0)] | None = None
    server_step: StepSize = 0.3
    max_change: Positive = 0.3
    momentum: Decay = 0.5
    damping: Positive = 0.1
    local_step: StepSize = 0.15
    correction: Share = 1.0
    direction_momentum: Share = 0.4
    table_step: StepSize = 1.0
    source_step: StepSize = 0.5
    prior_scale: Positive = 1.0
    train_weight: StepSize = 1.0
    trusted_weight: StepSize = 1.0
    fraud_rows: PositiveCount = 1300
    legitimate_rows: PositiveCount = 8000
