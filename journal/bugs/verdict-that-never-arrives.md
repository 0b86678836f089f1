# An upload without a verdict could stop a masked round

**Found by.** A review of the round machine (a model). No release had this bug.

**Symptom.** In a scripted round that held exactly its quorum, with one upload whose check never completed, there was no seal, no top-up and no abort.
A bank can cause that: a key holder gives no answer for an envelope that has no ciphertext for it.

**Cause.** An upload that awaits its verdict counted as held, so that its check would not start a top-up. Nothing ended that.

**Fix.** After the wait for late verdicts, the upload is overdue, and the round needs one more bank. A late acceptance still counts.

**Test.** `test_upload_whose_verdict_never_arrives_is_replaced` in `tests/protocol/test_masked_rounds.py`, which failed before.
