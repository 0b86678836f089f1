# A round waited for twelve fsyncs

**Found by.** The developers, with a preloaded library that delays each fsync.

**Symptom.** With an fsync of 2 s on all disks, a masked round took 24 s, although its two writes need one fsync each. With one such disk, the loss of the leader stopped commits for 92 s.

**Cause.** A write can be staged only after the mirror has the previous one. That took one fsync of the log and four of SQLite: the header of its write-ahead log, the commit, and both files
again in the checkpoint. The slow follower had fallen behind, and stored eight blobs at a time, with two fsyncs each.

**Fix.** The commit does not fsync, because the checkpoint that follows it does, before anyone learns of the transaction. The log's fsync overlaps the mirror's, unless the new head's ancestors need it.
Downloaded blobs are fsynced on 32 threads of their own. A round takes 7 fsyncs.

A start also blocked the event loop for two fsyncs, to rewrite an unchanged list of revocations. The peers took that for a failure. The file is now written only if it differs.

**Why the header needs no fsync.** Without it, a power loss can leave an old header before new frames. The database is then untouched and whole, and a replica [deletes the write-ahead log](restore-over-stale-wal.md)
of a whole database before it opens it.

**What remains.** Seven is 3.5 times the two that a round needs. Fewer would need a second staged write, or blobs in one file. A revocation and the very first start still fsync in the event loop.

**Test.** `test_transaction_of_the_mirror_fsyncs_its_log_and_then_its_database_once`. The overlap and the threads were only measured.
