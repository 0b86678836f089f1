# An upload within a small budget was refused

**Found by.** Independent tester of the clients and aggregators (a model).

**How it showed.** Without any fault, 17 of 31 uploads got `budget_exceeded` while the fullest window held 337,513 of
400,000 bytes. `status` showed 106% in use.

**Cause.** The aggregator added the offer's size to a window that already held the bytes which had arrived with the
offer. The ledger likewise counted received bytes beside the open grant's reservation.

**Fix.** 469b751. `protocol/accounts.py` keeps each byte in one account: the grant's reservation until it is settled,
and a statement afterwards. No cost is known.

**Test.** `test_payload_that_arrives_with_its_offer_counts_once` in `tests/protocol/test_charges.py`.
