"""Turns a finished run into a model version, and decides whether that becomes current (docs/service.md)."""

import math
from collections.abc import Mapping

from fallowmere.protocol.records import CommitRecord
from fallowmere.runs.entries import RunEntry
from fallowmere.runs.state import ServiceState
from fallowmere.runs.versions import Comparison, ModelSeries, ModelVersion
from fallowmere.stages.baseline import EXTENSION_GAIN_METRIC, MISSING_BANK_METRIC

# In nats for each fraud label. Two encodings of one model differ by less, but sometimes significantly.
NEGLIGIBLE_LOSS = 0.001
_HAS_PARENT_METRIC = "evaluation_has_parent"
_PARENT_GAIN_METRIC = "evaluation_gain"
_BASELINE_GAIN_METRIC = "baseline_gain"
_BASELINE_BANK_METRIC = "baseline_bank_count"


def add_version(
    state: ServiceState, entry: RunEntry, record: CommitRecord, release: str
) -> tuple[ServiceState, int]:
    """Add the version that `record`, a round of `entry`, holds. Also return its number."""
    assert record.model is not None
    series = state.models.get(entry.name) or ModelSeries(name=entry.name)
    parent, current, metrics = entry.version or entry.parent_version, series.current_number, record.metrics
    gain_names = {entry.baseline_version: _BASELINE_GAIN_METRIC}
    if EXTENSION_GAIN_METRIC in metrics:
        gain_names[entry.version] = EXTENSION_GAIN_METRIC
    elif metrics.get(_HAS_PARENT_METRIC) == 1:  # An extension of an earlier revision compares only networks.
        gain_names[entry.version] = _PARENT_GAIN_METRIC
    comparisons = {
        number: comparison
        for number, name in gain_names.items()
        if number and (comparison := _read_comparison(metrics, name, number))
    }
    is_accepted, decision = _decide_promotion(entry, current, comparisons.get(current or 0), metrics)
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
        comparison=comparisons.get(current or 0) or next(iter(comparisons.values()), None),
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
    entry: RunEntry, current: int | None, comparison: Comparison | None, metrics: Mapping[str, float]
) -> tuple[bool, str]:
    """`comparison` is that with the version `current`."""
    if current is None:
        return True, "it is the first version"
    if current not in (entry.baseline_version, entry.version, entry.interim_version):
        return False, f"version {current} became current after its run began, so they were not compared"
    if entry.is_overridden:
        return False, f"the operator made version {current} current after its run began"
    if current == entry.baseline_version:
        return judge_against_baseline(metrics, current, is_parent=current == entry.parent_version)
    if comparison:
        return _judge_comparison(comparison)
    action = "completes" if current == entry.interim_version else "extends"
    return True, f"it {action} the run of version {current}"


def judge_against_baseline(metrics: Mapping[str, float], baseline: int, is_parent: bool) -> tuple[bool, str]:
    """Return whether the model of a run with the final `metrics` replaces the version `baseline`, and why.

    Only the comparison of the two complete models counts. That with a parent precedes the correction and the
    trees, and omits both.
    """
    if comparison := _read_comparison(metrics, _BASELINE_GAIN_METRIC, baseline):
        is_accepted, decision = _judge_comparison(comparison)
        if is_accepted and (count := round(metrics.get(MISSING_BANK_METRIC, 0))):
            return False, f"its run lacked {count} of the banks from which version {baseline} has learned"
        return is_accepted, decision
    if is_parent and _BASELINE_BANK_METRIC in metrics and metrics.get(_HAS_PARENT_METRIC) == 1:
        return True, f"there were too few frauds to compare it with its parent, version {baseline}"
    return False, f"its run could not compare it with version {baseline}"


def _judge_comparison(comparison: Comparison) -> tuple[bool, str]:
    if comparison.lower_bound > 0 and comparison.loss_difference > NEGLIGIBLE_LOSS:
        return False, f"its evaluation found it worse than version {comparison.baseline}"
    return True, f"its evaluation did not find it worse than version {comparison.baseline}"
