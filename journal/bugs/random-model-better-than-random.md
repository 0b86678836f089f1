# One lucky catch made a random model better than random

**Found by.** The independent tester of the operator's tools (a model). It was checking the fix in
verdict-without-evidence.md.

**Symptom.** With labels that were independent of all features, 1 of 8 runs of 26 banks got the verdict
`better_than_random`.

**Cause.** From 20 frauds on, no number of caught frauds was required, and 1 of 20 to 33 is over three times the
false-positive rate.

**Fix.** The verdict always needs 3 caught frauds, and three standard deviations more than random scores would catch.

**Test.** The case of 26 frauds in `test_verdict_needs_enough_frauds`, `tests/monitoring/test_evidence.py`.
