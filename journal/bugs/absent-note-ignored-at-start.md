# Two replicas of three waited for a blob that both had noted as lost

**Found by.** An independent tester (a model).

**Symptom.** One delta of a cancelled run was deleted on all replicas. After a restart, two of them never served without the third.

**Cause.** Only the check of the archive read `absent-blobs.json`. A cancelled run stays an open stream, whose chain a replica requires before that check.

**Fix.** A replica still asks for such a blob there, but goes on if it is committed and noted as absent.

**Test.** `test_blob_that_no_replica_has_is_reported_as_lost_and_blocks_no_other_run`, which now restarts two replicas while the third is down.
