"""Reads what the default algorithm of release 0.1.0 stored."""

from fallowmere.bilevel.arrays import create_scalar, get_group, get_scalar
from fallowmere.bilevel.optimizers import compute_polynomial_decay, update_average
from fallowmere.bilevel.problem import POSITIVE_RATIO, Arrays

_REMOVED_OPTION_NAMES = """
    absence_decay annealing_start auxiliary_radius divergence_ratio embedding_penalty embedding_step
    encoder_step half_importance_batches head_fit_steps hypergradient_coefficient indirect_share
    initial_momentum inner_step input_penalty local_decay_rounds max_direction_norm max_embedding_change
    max_step_multiple offsets_retention offsets_step server_momentum shrinkage spectral_damping spectral_step
    step_decay_rounds train_coefficient trusted_embedding_share trusted_half_life weight_decay
    weighting_decay weighting_scale weighting_step
"""
REMOVED_OPTIONS = frozenset(_REMOVED_OPTION_NAMES.split())
_PRIOR_POSITIVES = 0.05


def extract_version_one_model(state: Arrays) -> Arrays:
    """Return the moving average of a stored `state` with its last point included, and its POSITIVE_RATIO."""
    decay = compute_polynomial_decay(max(get_scalar(state, "round") - 1, 0))
    averages = get_group("average", state)
    trusted, expected = (state["positive_counts"] + _PRIOR_POSITIVES).tolist()
    model = {name: update_average(average, state[name], decay) for name, average in averages.items()}
    return model | {POSITIVE_RATIO: create_scalar(trusted / expected)}
