# The audit of a warm start depended on the string hash seed

**Found by.** An independent tester of the operator's tools (a model). c5b09ad caused it.

**Symptom.** Six of ten audits of one fault-free warm start with retained payloads said that no round was the merge of its payloads.

**Cause.** The default algorithm copied `revision` and `base_table_scale` into a view in the order of a set, which differs between processes.

**Fix.** The names are sorted. The other loops over sets of array names only replace existing entries or fill lookup tables.

**Cost.** A warm start that a commit between c5b09ad and this fix has stored in the other order always fails that check.

**Test.** `tests/training/test_hash_seed.py`.
