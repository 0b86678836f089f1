# An upload that spanned a pause crashed its aggregator

**Symptom.** Schedule 251 of the simulation's masked profile ended an aggregator with a `KeyError` in `get_batch_deadline`.

**Cause.** A pause discards the run's collector, and a resume makes another for the same round. An upload that had been admitted before the pause
was still arriving. Its grant fitted the round, so it counted as working, but the new collector had no deadline for its bank.

**Fix.** A collector counts only the banks to which it has itself given a grant. That upload was refused on arrival already.

**Test.** `tests/protocol/test_bank_session.py::test_upload_that_spans_a_pause_is_refused`
