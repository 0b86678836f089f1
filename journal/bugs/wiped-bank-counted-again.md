# A bank that lost its state was counted as a new bank

**Found by.** Independent tester of the clients (a model).

**How it showed.** After six banks restarted three times with empty directories, the horizon was that of 24 banks. The count
also scales the priors.

**Cause.** A bank without a private state reported its upload as its first.

**Fix.** `CatchUp` names the last round that merged or holds a contribution of the bank. A bank without a private state that
has contributed after round 1 does not report itself as new. The field is optional, so the protocol's version stays. A sketch
of the banks' names in the upload was considered, but it would have changed the layout of stored runs.

**Limit.** A new leader reads those rounds from the last 1,000 records in the background. A wiped bank that catches up
before the leader has reached its record is still counted again.

**Test.** `test_wiped_bank_is_not_counted_as_a_new_bank` in `tests/client/test_lost_disk.py`.
