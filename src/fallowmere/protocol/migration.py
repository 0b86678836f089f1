"""Reads the ledger entries of earlier releases."""

from msgspec.structs import replace

from fallowmere.protocol.ledger import LedgerEntry, OpenAttempt
from fallowmere.protocol.settings import Policy


def upgrade_entry(entry: LedgerEntry, stream: str, policy: Policy) -> LedgerEntry:
    """Complete an `entry` of formats 1 to 3. Its ledger served only the run with `stream` and `policy`."""
    if entry.format_version > 3:
        return entry
    if entry.format_version < 3:
        entry = replace(entry, run_id=stream, grant_seconds=policy.get_payload_lifetime(entry.attempt))
    return replace(entry, open_attempts=(OpenAttempt(stream, entry.round, entry.attempt, {}),))
