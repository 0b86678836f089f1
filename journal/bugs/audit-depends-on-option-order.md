# `audit` reported a false merge in the last round of a baseline

**Found by.** An independent tester of the operator's manuals (a model).

**Symptom.** With `fedadam-finetune` and retained payloads, most audits of the same files gave a violation. The
verdict followed `PYTHONHASHSEED`.

**Cause.** A model's header has the options in the leader's order. The audit took the filled-in options from a set, so
the digest of its recomputed model differed. An operator who reorders the options had the same effect.

**Fix.** The audit compares the recomputed model with the stored one, bit for bit apart from that order. Sorting the
options at the leader would not have helped stored runs.

**Test.** `tests/audit/test_options.py`.
