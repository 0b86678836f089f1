# A restored state directory passed for the original

Found by `test_restore_on_new_machines_admits_nobody_until_the_authority_publishes`, which failed in one of four runs of the whole suite.

**Symptom.** One of three restored coordinators did not wait for the revocations. Had all three been missed, a revoked member would have been admitted.

**Cause.** A copy was recognized by the inode numbers of the directory and its lock file. After a deletion, ext4 gives the next files those same numbers.

**Fix.** The stored identity also has the inodes' generations, which differ for each allocation. An identity without them still matches, and is then replaced.

| rejected | why |
| --- | --- |
| The change time of a marker file | `chown -R` and a backup with hard links change it, and would make an ordinary start wait. |
| The birth time | Python 3.11 does not report it on Linux. |

**Open.** A file system that reuses inode numbers and reports no generation, such as overlayfs, has only the numbers.

**Test.** `tests/coordinator/test_directory_identity.py`.
