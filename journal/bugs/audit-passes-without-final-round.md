# The audit passed a finished run without its final model

**Found by.** The independent tester of the operator's tools (a model). It was checking the fix in
audit-takes-missing-files-for-loss.md, which caused it.

**Symptom.** With no copy of the last round's blobs and no `staged.bin`, `audit` printed one `Not checked` line and
exited with 0.

**Cause.** After a crash, the latest blobs may exist only in `staged.bin`, which 9d71605 did not tell operators to
collect. The audit excused that for every last round.

**Fix.** For a round with a final model, the gap gives exit status 3. For an unfinished run it remains a `Not checked`
line, so that files collected by the earlier list still pass.

**Test.** `test_latest_blobs_may_be_in_the_uncollected_staged_file` in `tests/audit/test_evidence.py`.
