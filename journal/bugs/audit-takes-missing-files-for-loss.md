# `audit` took files that it was not given for lost rounds

**Found by.** Independent tester of access guards and the audit (a model).

**How it showed.** With only a lagging follower's directory, it exited with 1: a bank had "received round 4, which no
replica has". With the files that the documentation listed, it reported 0 intact copies of the latest blobs.

**Cause.** The longest log was taken as the whole history, whichever replicas were missing. The list of files lacked
`staged.bin`, which alone holds the latest blobs for a moment.

**Fix.** That no replica has something is a violation only if every replica's log, or `blobs/`, was examined; otherwise
the verdict is inconclusive. A majority is not enough, because followers log a round after it is committed. The list
names `staged.bin`. Where no replica has that file, absent blobs of the latest round are named as unchecked, so that
collections by the earlier list still pass. A corrupt file remains a violation.

**Test.** `test_lagging_replicas_alone_are_inconclusive` and `test_latest_blobs_may_be_in_the_uncollected_staged_file`
in `tests/audit/test_evidence.py`.
