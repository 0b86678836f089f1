"""The revision of the stages' rules. A run keeps that of its round 0, so the audit can replay its merges."""

from fallowmere.bilevel.arrays import create_scalar, get_scalar
from fallowmere.bilevel.problem import Arrays

_REVISION = "stages/revision"
_FIRST_REVISION, _CURRENT_REVISION = 1, 4
_THIRD_REVISION, _FOURTH_REVISION = 3, 4


def create_revision_arrays() -> Arrays:
    """Return what a new run adds to its initial state."""
    return {_REVISION: create_scalar(_CURRENT_REVISION)}


def is_first_revision(arrays: Arrays) -> bool:
    """Return whether the state `arrays` belongs to a run that began with 8324d74 or earlier."""
    return get_scalar(arrays, _REVISION, _FIRST_REVISION) == _FIRST_REVISION


def is_before_third_revision(arrays: Arrays) -> bool:
    """Return whether the state `arrays` belongs to a run that began with 915eace or earlier."""
    return get_scalar(arrays, _REVISION, _FIRST_REVISION) < _THIRD_REVISION


def is_before_fourth_revision(arrays: Arrays) -> bool:
    """Return whether the state `arrays` belongs to a run that began with 16a64fb or earlier."""
    return get_scalar(arrays, _REVISION, _FIRST_REVISION) < _FOURTH_REVISION
