# The audit of a run of e486f15 became inconclusive

**Found by.** An independent tester of stored runs (a model).

**Symptom.** With retained payloads, `audit` exited with 3 because round 1 was recomputed with another result.

**Cause.** A regression of ed23008: a new scaling has encoding version 3, and the stored one has 2. Only records of
format version 2 were excused.

**Fix.** Round 1 of another release is listed as not recomputed if its scaling has an earlier encoding version.

**Test.** `test_first_round_with_an_earlier_encoding_is_excused_only_for_another_release` in
`tests/audit/test_evidence.py`.
