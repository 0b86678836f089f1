# A running bank trained on a view that mixed two histories

**Found by.** The independent tester of the manual (a model).

**Symptom.** After a restore that lost rounds, the other banks overtook a bank that had seen those rounds. Its next payload was merged,
but differed from the one that it computed for the same base after a restart.

**Cause.** `Join` named the cached view by its round alone, so the aggregator sent only later changes, and the bank kept table rows of
the lost rounds.

**Fix.** `Join` also has the view's digest. An aggregator that has not had this view among its last 1,024 heads sends the whole view,
which replaces the bank's cache. One aggregator process follows only one history.

**Cost.** 66 bytes in `Join`, and one whole download after a bank moves to an aggregator that has restarted or missed that round.

**Test.** The last tests of `tests/protocol/test_bank_session.py` and `tests/client/test_worker.py`.
