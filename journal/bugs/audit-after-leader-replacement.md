# `audit` reported early reads after a leader was replaced

**Found by.** Independent tester of the operator's tools (a model).

**How it showed.** After the leader restarted on an empty directory, every bank had "received round 8 before it was
committed".

**Cause.** With the event `round_committed` lost, the successor's `term_started` was taken as the time of the commit. It
is only an upper bound.

**Fix.** A takeover can only lower the time of a logged commit. Without that event, the time of the merge is the lower
bound, and without both the round is named as unchecked.

**Test.** `test_takeover_does_not_date_a_commit_whose_event_was_lost` in `tests/audit/test_evidence.py`. The planted
early publication is still caught.
