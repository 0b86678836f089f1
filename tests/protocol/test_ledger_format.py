"""Ledger entries that earlier releases stored."""

import msgspec
from msgspec.structs import replace

from fallowmere.protocol.ledger import Ledger, LedgerEntry
from fallowmere.protocol.messages import Query
from fallowmere.protocol.migration import upgrade_entry
from tests.protocol.script import BUDGET, POLICY, RUN, Script

# Format 1: a grant of 1,000 bytes to bank a in attempt 1 of round 3, and 70 metered bytes of bank b.
FORMAT_1_ENTRY = bytes.fromhex(
    "87ae666f726d61745f76657273696f6e01a873657175656e636505a474696d65cb4000000000000000a5726f756e6403a761"
    "7474656d707401a66772616e7473919705a161a1690301cd03e8cb4022000000000000aa73746174656d656e74739194a169"
    "0181a1624690"
)


def test_format_1_keeps_its_charges_and_attempt():
    entry = upgrade_entry(msgspec.msgpack.decode(FORMAT_1_ENTRY, type=LedgerEntry), "run", POLICY)
    ledger = Ledger(BUDGET, [entry])
    assert ledger.get_open_attempt("run", 3).attempt == 1
    assert ledger.get_usages(2.0) == {"a": 1000, "b": 70}
    expires_at = 2.0 + POLICY.get_grant_lifetime(1) + POLICY.window_seconds
    assert [ledger.pop_obsolete_entries(expires_at + offset) for offset in (-0.1, 0.1)] == [(), (5,)]


def test_grant_of_format_1_does_not_delay_a_catch_up():
    script = Script()
    script.heads[RUN] = replace(script.head, round=2)
    script.entries = [
        upgrade_entry(msgspec.msgpack.decode(FORMAT_1_ENTRY, type=LedgerEntry), script.head.run_id, POLICY)
    ]
    script.elect_leader()
    query_id = script.cores["left"].open_query(Query("a", RUN))
    script.advance()
    assert script.cores["left"].get_bank_state(query_id).run.unresolved_attempt is None
