"""A run makes its version current only in place of one that it knew, and that it did not find better."""

from collections.abc import Iterable, Sequence

from fallowmere.audit.event_logs import VersionPromoted
from fallowmere.audit.report import Findings
from fallowmere.protocol.records import CommitRecord
from fallowmere.runs.spec import find_committed_spec

# In nats for each fraud label, as in docs/service.md.
_NEGLIGIBLE_LOSS = 0.001


def check_promotions(
    records: Sequence[CommitRecord], promotions: Iterable[VersionPromoted], findings: Findings
) -> None:
    """Check the `promotions` by the run of `records`. The operator may make any version current."""
    spec = find_committed_spec(records)
    for promotion in promotions:
        # Durability reports a lost round.
        if promotion.round >= len(records) or records[promotion.round].model != promotion.model:
            continue
        findings.checked["promotions"] += 1
        subject = f"round {promotion.round} made version {promotion.version} current"
        metrics = records[promotion.round].metrics
        if promotion.replaced_model in (None, *(record.model for record in records[: promotion.round])):
            continue
        if spec is None or promotion.replaced_model != spec.baseline_model:
            findings.add_violation(f"{subject} in place of one that was not current when the run began")
        elif metrics.get("baseline_gain_high", 0) < 0 and -metrics.get("baseline_gain", 0) > _NEGLIGIBLE_LOSS:
            findings.add_violation(f"{subject}, although its evaluation found it worse")
        elif "baseline_gain" not in metrics and spec.parent_model != spec.baseline_model:
            findings.add_violation(f"{subject} in place of one that it had neither compared nor begun from")
