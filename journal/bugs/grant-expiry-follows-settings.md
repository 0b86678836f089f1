# A lower timeout released open grants early

**Found by.** A developer (a model), while preparing the ledger for several runs.

**Symptom.** A new leader with `rounds.timeout_seconds` lowered from 10 to 1 reported a usage of 0 instead of 106,408 bytes, 115 s
after a grant whose upload could stay in the window for 120 s. The bank's own meter was not affected.

**Cause.** The ledger computed each entry's expiry from its attempt and the current settings. The aggregator had the deadline of the
earlier ones.

**Fix.** Format 3 stores `grant_seconds` and `run_id` in each entry. Earlier entries get the stored run's id and the current
settings, as before. A field in each `Grant` was the other option: it is sent to aggregators, and would repeat one value 60 times.

**Test.** `tests/protocol/test_shared_ledger.py`, whose first test failed before.
