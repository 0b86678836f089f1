# A backup without `mirror.sqlite-wal` lost records when it was restored

**Found by.** Independent tester of restores (a model).

**How it showed.** A backup had the files in the documented table, which omitted SQLite's write-ahead log. The seed moved
about 45 records to `commits.discarded`, and then waited for pruned blobs.

**Cause.** Without that file the mirror is as old as its last checkpoint, and the seed cut the log down to the mirror.

**Fix.** The table lists the file. The gate starts no generation from a mirror that is behind a commit log, changes nothing,
and names the file. A follower that is catching up also has its log ahead of its mirror, and a backup of that moment is
complete, so the follower first records that state in the mirror (`is_log_ahead`).

**Not done.** Such a backup still does not serve, so the tester's script, which copies the former list of files, still
fails. The missing part of the mirror has budget charges and revocations, which the log cannot supply.

**Test.** `test_backup_without_the_write_ahead_log_is_refused_unchanged` in `tests/simulation/test_histories.py`.
