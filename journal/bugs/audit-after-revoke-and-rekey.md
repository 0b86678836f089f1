# `audit` reported two payloads after `revoke` and `rekey`

**Found by.** Independent tester of access guards and the audit (a model).

**How it showed.** A bank that was revoked, wiped and readmitted within one round had "two different payloads accepted",
although the first had been dropped.

**Cause.** The check of receipts knew nothing of revocations.

**Fix.** `upload_accepted` has the certificate's serial number, and a payload whose certificate its aggregator learned
to be revoked during that round does not conflict with a later one. Older logs lack the number; there, any revocation in
that round excuses the payload.

**Test.** `test_second_payload_after_the_first_was_revoked` in `tests/audit/test_evidence.py`.
