"""Repeats the events that concern an operator on standard error, and so in a service's journal."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager
from typing import TextIO

import msgspec

from fallowmere import events

# Progress, changes of state and local damage. No peer can cause one of these with each request.
ECHOED_EVENTS = frozenset(
    {
        "accept_failed",
        "aggregator_suspended",
        "attempt_aborted",
        "blob_corrupt",
        "blob_lost",
        "blob_unobtainable",
        "budget_wait",
        "certificate_reload_failed",
        "certificate_reloaded",
        "certificates_revoked",
        "commit_log_truncated",
        "gate_waiting",
        "leader_followed",
        "link_failed",
        "member_stopped",
        "merge_not_finite",
        "mirror_corrupt",
        "outcome_received",
        "progress_loaded",
        "recovery_forced",
        "replica_phase",
        "replica_unreachable",
        "revocations_not_stored",
        "round_committed",
        "round_retried",
        "round_skipped",
        "run_finished",
        "run_joined",
        "spool_failed",
        "spool_recovered",
        "stored_run_differs",
        "takeover_failed",
        "term_ended",
        "term_started",
        "update_not_finite",
        "version_installed",
    }
)
_OMITTED_FIELDS = frozenset({"event", "time", "monotonic", "type", "state", "digest"})


class _EchoHandler(logging.StreamHandler[TextIO]):
    def __init__(self) -> None:
        super().__init__()
        self._previous_line = ""

    def format(self, record: logging.LogRecord) -> str:
        event = msgspec.json.decode(record.getMessage())
        # The run comes last, because log filters match the start of a line.
        names = sorted((name for name in event if name not in _OMITTED_FIELDS), key="run".__eq__)
        fields = (f"{name}={event[name]!r}" for name in names)
        return " ".join([event["event"], *fields])

    def emit(self, record: logging.LogRecord) -> None:
        if vars(record)["event"] in ECHOED_EVENTS and (line := self.format(record)) != self._previous_line:
            self._previous_line = line
            super().emit(record)


@contextmanager
def echo_events() -> Iterator[None]:
    """Print each of `ECHOED_EVENTS` that is logged in the block, unless it repeats the previous one."""
    logger, handler = logging.getLogger(events.__name__), _EchoHandler()
    logger.addHandler(handler)
    try:
        yield
    finally:
        logger.removeHandler(handler)
