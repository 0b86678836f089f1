# A backup of a follower lacked the view of a second run

**Found by.** The consensus simulation with several runs (`restored-streams`, seed 0), before any release had the code.

**Symptom.** After a restore of all replicas from one follower's directory, each seed waited for a blob that nobody had.

**Cause.** A follower that catches up extends its log before its mirror. The log's retention had released the view of a run's head *in the
mirror*. Only the blobs of the mirror's last record were exempt, which was enough with one run.

**Fix.** A replica prunes nothing while its log is more than one entry ahead of its mirror. `recent_rounds` is at least 2, which covers one.

**Test.** `test_schedules_violate_no_property[RestoredStreamScript-...]`, which failed before the fix.
