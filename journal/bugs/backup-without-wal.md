# A backup without `mirror.sqlite-wal` lost records when it was restored

**Found by.** Independent tester of restores (a model).

**How it showed.** A backup had the files in the documented table, which omitted SQLite's write-ahead log. The seed moved
about 45 records to `commits.discarded`, and then waited for pruned blobs.

**Cause.** Without that file the mirror is as old as its last checkpoint, and the seed cut the log down to the mirror.

**Fix.** The mirror is checkpointed after each transaction, so such a backup restores. For any other mirror that is behind a
commit log, including such a backup of 9d71605, the gate starts no generation, changes nothing, and names the cause. A
follower that is catching up also has its log ahead of its mirror, and a backup of that moment is complete, so the follower
first records that state in the mirror (`is_log_ahead`).

**What came first.** Only the refusal. It lost nothing, but left a backup of the documented files unusable.

**Cost.** A transaction takes 1.4 to 1.6 ms instead of 0.5 to 0.7 ms (medians of three runs). The median commit of 0.5 MB stayed
at 13 to 15 ms, and the worst of each 40 rose from 17-23 ms to 27-45 ms.

**Test.** `test_backup_without_the_write_ahead_log_restores_every_round` and
`test_backup_without_a_current_mirror_is_refused_unchanged` in `tests/simulation/test_histories.py`.
