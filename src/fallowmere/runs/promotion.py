"""Turns a finished run into a model version, and decides whether that becomes current (docs/service.md)."""

import math
from collections.abc import Mapping

from fallowmere.protocol.records import CommitRecord
from fallowmere.runs.entries import RunEntry
from fallowmere.runs.state import ServiceState
from fallowmere.runs.versions import Comparison, ModelSeries, ModelVersion

_HAS_PARENT_METRIC = "evaluation_has_parent"
_PARENT_GAIN_METRIC = "evaluation_gain"
_BASELINE_GAIN_METRIC = "baseline_gain"


def add_version(
    state: ServiceState, entry: RunEntry, record: CommitRecord, release: str
) -> tuple[ServiceState, int]:
    """Add the version that `record`, a round of `entry`, holds. Also return its number."""
    assert record.model is not None
    series = state.models.get(entry.name) or ModelSeries(name=entry.name)
    # The evaluation of an extended run compares it with the model that it had delivered.
    parent = entry.version or entry.parent_version
    if parent is not None and record.metrics.get(_HAS_PARENT_METRIC) == 1:
        comparisons = {parent: _read_comparison(record.metrics, _PARENT_GAIN_METRIC, parent)}
    else:
        comparisons = {}
    if (baseline := entry.baseline_version) and (
        comparison := _read_comparison(record.metrics, _BASELINE_GAIN_METRIC, baseline)
    ):
        comparisons[baseline] = comparison
    current = series.current_number
    is_accepted, decision = _decide_promotion(entry, current, comparisons)
    version = ModelVersion(
        number=series.next_number,
        run_id=entry.id,
        stream=record.run_id,
        round=record.round,
        spec_digest=entry.spec_digest,
        model_digest=record.model,
        commit_digest=record.state,
        parent=parent,
        time=record.time,
        release=release,
        comparison=comparisons.get(current or 0) or next(filter(None, comparisons.values()), None),
        decision=decision,
    )
    series = series.add_version(version)
    return state.put_series(series.promote_version(version.number) if is_accepted else series), version.number


def _read_comparison(metrics: Mapping[str, float], name: str, baseline: int) -> Comparison | None:
    low, gain, high = (metrics.get(name + suffix, math.nan) for suffix in ("_low", "", "_high"))
    if not -math.inf < low <= gain <= high < math.inf:
        return None
    return Comparison(baseline=baseline, loss_difference=-gain, lower_bound=-high, upper_bound=-low)


def _decide_promotion(
    entry: RunEntry, current: int | None, comparisons: Mapping[int, Comparison | None]
) -> tuple[bool, str]:
    """`comparisons` has None for a parent that was a candidate of an evaluation with too few frauds."""
    if current is None:
        return True, "it is the first version"
    if current not in comparisons:
        if current == entry.interim_version:
            return True, f"it completes the run of version {current}"
        if current == entry.version:
            return True, f"it extends the run of version {current}"
        if current != entry.baseline_version:
            return False, f"version {current} became current after its run began, so they were not compared"
        return False, f"its run could not compare it with version {current}"
    if (comparison := comparisons[current]) is None:
        return True, f"there were too few frauds to compare it with its parent, version {current}"
    if comparison.lower_bound > 0:
        return False, f"its evaluation found it worse than version {current}"
    return True, f"its evaluation did not find it worse than version {current}"
