"""The stage of a header that releases up to bf1bf5d stored."""

import numpy as np
import pytest
from msgspec import UNSET

from fallowmere.stages.migration import remove_markers, resolve_stage
from fallowmere.stages.states import ConversionState, EncodingState, TrainingState

TIE = {"first_round": np.float32([1, 500]), "tied_fingerprints": np.uint32([7, 2**32 - 1])}


@pytest.mark.parametrize(
    ("markers", "expected"),
    [
        ({}, TrainingState()),
        ({"first_round": np.float32([0, 500])}, EncodingState(False, 500)),
        ({"first_round": np.float32([1, 500, 1])}, EncodingState(True, 500, is_key_optional=True)),
        (TIE, EncodingState(True, 500, tied_fingerprints=(7, 2**32 - 1))),
    ],
)
def test_stage_follows_from_the_markers(markers, expected):
    scaling = {"center": np.zeros(2, np.float32)} | markers
    assert resolve_stage(UNSET, False, scaling) == expected
    assert list(remove_markers(scaling)) == ["center"]


def test_stored_stage_and_format_version_take_precedence_over_markers():
    assert resolve_stage(TrainingState(), False, TIE) == TrainingState()
    assert resolve_stage(UNSET, True, {}) == ConversionState()
