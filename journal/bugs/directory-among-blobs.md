# A directory in `blobs/` was a storage failure

**Found by** an independent tester (a model), from the code.

**Symptom.** Reading `lost+found`, which `blobs/` has if it is a file system of its own, raised a storage failure. A replica verifies every blob at its start.

**Cause.** Every name in the directory counted as a blob.

**Fix.** Directories do not. It costs nothing.

**Test.** `test_directory_among_the_blobs_is_no_blob`.
