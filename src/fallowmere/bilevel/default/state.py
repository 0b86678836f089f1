"""The keys of the server state, which a view and a private state share."""

from fallowmere.bilevel.arrays import get_scalar
from fallowmere.bilevel.problem import AUXILIARY, ENCODER, HEAD, WEIGHTING, Arrays

INNER_BLOCKS = (HEAD, AUXILIARY)
# The shared blocks that take local steps and whose directions are variance-reduced. The embedding takes one
# step a round at the server, because local steps on it memorize a bank's few frauds.
DENSE_BLOCKS = {"global": (ENCODER, WEIGHTING, *INNER_BLOCKS), "local": (ENCODER, WEIGHTING)}

# Groups of blocks.
DIRECTION = "direction"  # At the server, the last cohort's mean direction. At a bank, its own last one.
AVERAGE = "average"  # The moving average of the points that a cohort has found not to have diverged.
RESIDUAL = "residual"  # At a bank with a private head: its inner blocks minus the view's fixed ones.

MOMENTUM = "momentum"
SINGULAR_SCALES = "singular_scales"  # The running mean singular value of each encoder matrix's momentum.

# Scalars.
ROUND = "round"
FIRST_VALID_ROUND = "first_valid_round"  # What banks cached in earlier rounds predates a rollback.
STEP_SCALE = "step_scale"  # Multiplies all step sizes; below 1 after a rollback or a warm start.
MEAN_IMPORTANCE = "mean_importance"  # The running mean of the banks' importance.
CURVATURE = "curvature"  # An estimate of the largest eigenvalue of H_yy g.
USED_BATCHES = "used_batches"  # The local steps of all contributions so far.
DISTINCT_BATCHES = "distinct_batches"  # The batches that all distinct examples used so far would fill.
UNCORRECTED_ROUNDS = "uncorrected_rounds"  # The rounds, weighted by stale caches and by the cohort scale.
CONTRIBUTION_COUNT = "contribution_count"  # At a bank.


def get_mean_decay(state: Arrays) -> float:
    """Return the decay with which a moving average becomes the plain mean over all rounds."""
    round_count = get_scalar(state, ROUND)
    return round_count / (round_count + 1)
