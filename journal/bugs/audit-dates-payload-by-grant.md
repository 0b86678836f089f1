# `audit` dated a payload by an older grant

**Found by.** Independent tester of access guards and the audit (a model).

**How it showed.** A payload that was computed in attempt 1 under a grant of attempt 0, and merged in attempt 3, was
reported as 3 attempts old.

**Cause.** The age was the highest that any event implied, and a grant can be older than the work that is done under it.

**Fix.** The event `payload_computed` dates the payload, and the first grant only if that event has no attempt. Grants
are now looked up by round too, because a restored ledger repeats sequence numbers.

**Test.** `test_payload_that_was_computed_under_an_older_grant` in `tests/audit/test_evidence.py`.
