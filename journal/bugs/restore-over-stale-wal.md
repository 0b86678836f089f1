# A backup that was copied over a crashed replica never served

**Found by.** An independent tester of the core (a model).

**Symptom.** The gate blamed a complete backup of a stopped follower.

**Cause.** That backup has no `mirror.sqlite-wal`, so the crashed replica's stayed, and SQLite applied it to the restored database.

**Fix.** The manual and the gate's advice say to restore into an empty directory. Only text changed, so there is no test.
