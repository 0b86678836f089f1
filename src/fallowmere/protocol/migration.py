"""Reads the ledger entries of earlier releases."""

from msgspec.structs import replace

from fallowmere.protocol.ledger import LedgerEntry
from fallowmere.protocol.settings import Policy


def upgrade_entry(entry: LedgerEntry, run_id: str, policy: Policy) -> LedgerEntry:
    """Complete an `entry` of format 1 or 2. Its ledger served only the run `run_id`, which has `policy`."""
    if entry.format_version > 2:
        return entry
    return replace(entry, run_id=run_id, grant_seconds=policy.get_grant_lifetime(entry.attempt))
