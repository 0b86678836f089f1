"""Refusal counts in words."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from fallowmere.protocol.refusals import Reason
from fallowmere.transport.refusal_counts import RefusalsByPeer

_DESCRIPTIONS: dict[str, str] = {
    Reason.PROTOCOL_MISMATCH: "incompatible release",
    Reason.MODEL_MISMATCH: "different training settings or schema",
    Reason.WRONG_ROLE: "request not allowed for this certificate",
    Reason.IDENTITY_MISMATCH: "name differs from the certificate",
    Reason.CERTIFICATE_EXPIRED: "expired certificate",
    Reason.CERTIFICATE_REVOKED: "revoked certificate",
    Reason.MALFORMED: "malformed request",
    Reason.OVERSIZED: "request too large",
    Reason.TRUNCATED: "incomplete upload",
    Reason.NON_FINITE: "update with NaN or infinite values",
    Reason.NORM_EXCEEDED: "update with implausibly large values",
    Reason.REJECTED: "masked upload that failed the checks",
    Reason.WRONG_BASE: "update computed from another model state",
    Reason.STALE: "upload too old to merge",
    Reason.ROUND_SEALED: "upload after the round had closed",
    Reason.CONFLICT: "second, different upload for a round",
    Reason.INVALID_GRANT: "upload without being selected",
    Reason.BUDGET_EXCEEDED: "upload budget exceeded",
    Reason.NOT_FOUND: "request for data that is not stored",
    Reason.NOT_LEADER: "request to a server that does not lead",
    Reason.UNAVAILABLE: "server temporarily unavailable",
}


def describe_refusal(reason: str) -> str:
    """Return the meaning of `reason`. A reason of another release is returned as it is."""
    return _DESCRIPTIONS.get(reason, reason)


def sum_refusals(counts_of_servers: Iterable[RefusalsByPeer]) -> defaultdict[str, Counter[str]]:
    """Return each peer's refusals by reason, over all servers."""
    totals: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for counts in counts_of_servers:
        for peer, reasons in counts.items():
            totals[peer].update(reasons)
    return totals
