# A bank's export added a missing bank without a name to the status

**Found by.** Independent tester of the operator's tools (a model).

**How it showed.** After any `export` during a run, `status` said "1 of 4 banks missing" in a consortium of three.

**Cause.** A regression of 469b751. The aggregator asks for the leader's round with an empty bank name, and reading that
name's charges created an account in the ledger.

**Fix.** Reading the charges of an unknown bank creates nothing.

**Test.** `test_query_for_the_leaders_round_adds_no_bank_to_the_status` in `tests/protocol/test_charges.py`.
