# A backup that was copied over a crashed replica never served

**Found by.** An independent tester of the core (a model).

**Symptom.** The gate blamed a complete backup of a stopped follower.

**Cause.** That backup has no `mirror.sqlite-wal`, so the crashed replica's stayed, and SQLite applied it to the restored database.

**Fix.** At first only the manual changed. Now a replica first verifies the database without its write-ahead log, and deletes the log if the database is whole. Since
mirror format 3, a transaction is checkpointed before it is reported, so such a log has nothing that anyone relies on. A torn checkpoint, and an older format, still use the log.

**Cost.** A start after a crash hashes the mirror twice.

**Test.** `test_write_ahead_log_counts_only_if_the_database_is_not_whole_without_it`.
