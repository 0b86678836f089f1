import math

import msgspec
import pytest

from fallowmere.errors import InputError
from fallowmere.runs.versions import Comparison, ModelSeries, ModelVersion


def add_version(series, baseline=None, loss_difference=0.0):
    bounds = {"lower_bound": loss_difference - 1, "upper_bound": loss_difference + 1}
    comparison = baseline and Comparison(baseline=baseline, loss_difference=loss_difference, **bounds)
    commit_digest = f"{len(series.versions):064x}"
    return series.add_version(
        ModelVersion(run_id="0" * 16, commit_digest=commit_digest, time=0, release="1", comparison=comparison)
    )


FIRST = add_version(ModelSeries(name="default"))


@pytest.mark.parametrize(
    ("baseline", "loss_difference", "expected_number"), [(1, -2, 2), (1, 0.5, 2), (1, 2, 1), (None, 0, 1)]
)
def test_version_becomes_current_only_if_it_was_compared_and_not_found_worse(
    baseline, loss_difference, expected_number
):
    series = add_version(FIRST, baseline, loss_difference)
    assert (len(series.versions), series.current_number) == (2, expected_number)
    assert msgspec.json.decode(msgspec.json.encode(series), type=ModelSeries) == series


def test_comparison_with_a_replaced_version_promotes_nothing():
    assert add_version(add_version(FIRST, 1, -5), 1, -2).current_number == 2


def test_rollback_skips_a_rejected_version_and_outlasts_retries():
    series = add_version(add_version(FIRST, 1, 2), 1, -2)
    restored = series.roll_back_version(3)
    assert (series.current_number, restored.current_number) == (3, 1)
    assert restored.add_version(series.get_version(3)) == restored
    with pytest.raises(InputError, match="is 1, not 3"):
        restored.roll_back_version(3)
    with pytest.raises(InputError, match="was current before version 1"):
        restored.roll_back_version(1)
    assert restored.promote_version(2).promote_version(2).roll_back_version(2) == restored


@pytest.mark.parametrize("number", [0, -1, 2])
def test_unknown_version_is_refused(number):
    with pytest.raises(InputError, match=f"no version {number}"):
        FIRST.promote_version(number)


def test_comparison_without_a_number_is_refused():
    with pytest.raises(ValueError, match="loss_difference nan"):
        add_version(FIRST, 1, math.nan)
