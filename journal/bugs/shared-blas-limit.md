# Concurrent merges shared one BLAS thread limit

**Symptom.** None was seen in a run; the cause was found by reading. With two runs, one merge could end and restore the process's BLAS threads while another
was still running. A product's bits depend on the thread count, so the audit could then fail to recompute that round.

**Cause.** `Learner.limit_threads` saved and restored a setting of the whole process, as if blocks were always nested.

**Fix.** `training/blas_threads.py` counts the active blocks, and restores the setting when the last one ends.

**Test.** `tests/training/test_blas_threads.py` overlaps two blocks. It failed before the fix.
