"""Typed reasons for which a server refuses a request."""

from enum import StrEnum

from fallowmere.errors import FallowmereError

PROTOCOL_VERSION = 4


class Reason(StrEnum):
    """Why a request was refused. A refused request never changes the training state."""

    PROTOCOL_MISMATCH = "protocol_mismatch"
    MODEL_MISMATCH = "model_mismatch"
    WRONG_ROLE = "wrong_role"
    IDENTITY_MISMATCH = "identity_mismatch"
    CERTIFICATE_EXPIRED = "certificate_expired"
    CERTIFICATE_REVOKED = "certificate_revoked"
    MALFORMED = "malformed"
    OVERSIZED = "oversized"
    TRUNCATED = "truncated"
    NON_FINITE = "non_finite"
    NORM_EXCEEDED = "norm_exceeded"
    REJECTED = "rejected"
    WRONG_BASE = "wrong_base"
    STALE = "stale"
    ROUND_SEALED = "round_sealed"
    CONFLICT = "conflict"
    INVALID_GRANT = "invalid_grant"
    BUDGET_EXCEEDED = "budget_exceeded"
    NOT_FOUND = "not_found"
    NOT_LEADER = "not_leader"
    UNAVAILABLE = "unavailable"

    @property
    def http_status(self) -> int:
        """The status code of a response that carries this reason."""
        return _HTTP_STATUSES[self]


_HTTP_STATUSES = {
    Reason.PROTOCOL_MISMATCH: 400,
    Reason.MODEL_MISMATCH: 400,
    Reason.WRONG_ROLE: 403,
    Reason.IDENTITY_MISMATCH: 403,
    Reason.CERTIFICATE_EXPIRED: 403,
    Reason.CERTIFICATE_REVOKED: 403,
    Reason.MALFORMED: 400,
    Reason.OVERSIZED: 413,
    Reason.TRUNCATED: 400,
    Reason.NON_FINITE: 422,
    Reason.NORM_EXCEEDED: 422,
    Reason.REJECTED: 422,
    Reason.WRONG_BASE: 409,
    Reason.STALE: 409,
    Reason.ROUND_SEALED: 409,
    Reason.CONFLICT: 409,
    Reason.INVALID_GRANT: 403,
    Reason.BUDGET_EXCEEDED: 429,
    Reason.NOT_FOUND: 404,
    Reason.NOT_LEADER: 421,
    Reason.UNAVAILABLE: 503,
}


class RefusalError(FallowmereError):
    """A request was refused for `reason`; `detail` names the values at fault."""

    def __init__(self, reason: Reason, detail: str) -> None:
        super().__init__(reason, detail)
        self.reason = reason
        self.detail = detail

    def __str__(self) -> str:
        return f"{self.reason}: {self.detail}"


class ProtocolViolationError(FallowmereError):
    """An authenticated server sent something that the protocol rules out."""
