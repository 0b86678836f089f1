"""Ledger entries that earlier releases stored."""

import msgspec
from msgspec.structs import replace

from fallowmere.protocol.ledger import Ledger, LedgerEntry
from tests.protocol.script import POLICY, Script

# Format 1: a grant of 1,000 bytes to bank a in attempt 1 of round 3, and 70 metered bytes of bank b.
FORMAT_1_ENTRY = bytes.fromhex(
    "87ae666f726d61745f76657273696f6e01a873657175656e636505a474696d65cb4000000000000000a5726f756e6403a761"
    "7474656d707401a66772616e7473919705a161a1690301cd03e8cb4022000000000000aa73746174656d656e74739194a169"
    "0181a1624690"
)


def test_format_1_keeps_its_charges_and_attempt():
    ledger = Ledger(POLICY, [msgspec.msgpack.decode(FORMAT_1_ENTRY, type=LedgerEntry)])
    assert (ledger.round, ledger.attempt, ledger.get_usages(2.0)) == (3, 1, {"a": 1000, "b": 70})


def test_grant_of_format_1_does_not_delay_a_catch_up():
    script = Script()
    script.head = replace(script.head, round=2)
    script.entries = [msgspec.msgpack.decode(FORMAT_1_ENTRY, type=LedgerEntry)]
    script.elect_leader()
    query_id = script.cores["left"].open_query("a")
    script.advance()
    assert script.cores["left"].get_bank_state(query_id).unresolved_attempt is None
