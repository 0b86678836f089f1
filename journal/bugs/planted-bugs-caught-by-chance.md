# Two planted bugs of the consensus simulation were caught only by chance

**Found by.** The developer of the replication fixes (a model), when two tests failed after unrelated changes.

**How it showed.** None of 100 mixed schedules caught `commit_counts_lost_staged_write` or `join_without_barrier`.

**Cause.** Only 2 of the first 230 mixed schedules expose each, and any change of timing draws other schedules.

**Fix.** These two use schedules that repeat the one fault which exposes them. 19 and 21 of 100 catch them. The planted bugs,
the property and the seeds are unchanged.

**Test.** `tests/simulation/test_consensus_bugs.py`. `test_histories.py` runs the same schedules without a planted bug.
