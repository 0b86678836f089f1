"""Infers the stage of the states and views that releases up to bf1bf5d stored, which do not name it."""

from msgspec import UNSET, UnsetType

from fallowmere.bilevel.problem import Arrays
from fallowmere.stages.states import ConversionState, EncodingState, StageState, TrainingState

# In the scaling: `needs_histograms`, `token_capacity`, and a third value if `is_key_optional`.
_FIRST_ROUND = "first_round"
_TIED_FINGERPRINTS = "tied_fingerprints"


def resolve_stage(stored_stage: StageState | UnsetType, is_version_one: bool, scaling: Arrays) -> StageState:
    """Return `stored_stage`, or if a header has none, the stage that the markers in its `scaling` imply."""
    if stored_stage is not UNSET:
        return stored_stage
    if is_version_one:
        return ConversionState()
    if _FIRST_ROUND not in scaling:
        return TrainingState()
    needs_histograms, token_capacity, *others = scaling[_FIRST_ROUND].tolist()
    fingerprints = tuple(map(int, scaling.get(_TIED_FINGERPRINTS, ())))
    return EncodingState(bool(needs_histograms), int(token_capacity), bool(others), fingerprints)


def remove_markers(scaling: Arrays) -> Arrays:
    """Return `scaling` without the arrays that `resolve_stage` reads."""
    return {name: array for name, array in scaling.items() if name not in (_FIRST_ROUND, _TIED_FINGERPRINTS)}
