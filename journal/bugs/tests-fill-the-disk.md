# The tests filled the disk

**Found by.** The project's CI.

**Symptom.** About a hundred tests of real processes failed near the end of a run, on a commit that had just passed.
etcd's and the coordinators' logs said `No space left on device`.

**Cause.** pytest keeps the temporary directories of its last three runs. Every etcd member preallocates its log, so
one run left 34 GB, and the next one filled the disk after 20 GB.

**Fix.** `tmp_path_retention_policy = "failed"` deletes a test's directory as soon as it has passed, and only one
earlier run is kept.

**Test.** None of its own: it is a setting of the test runner.
