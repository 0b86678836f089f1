# A bank kept returning to a path that ended its connection during each upload

**Found by.** The independent tester of the clients' record (a model).

**Symptom.** A relay before the first choice closed or silenced each connection after 6 kB. With one upload in a window, no round
committed in 150 s.

**Cause.** The [earlier fix](failback-to-cut-uplink.md) covered only `uplink_timeout`, which needs a working downlink.

**Fix.** Any connection that ends with an unanswered upload counts. After two in a row, or one above a tenth of the budget, the
aggregator ranks last. One small loss does not count, so that banks still return after an ordinary crash.

**Cost.** A bank whose large upload met a crash stays at the other aggregator until that fails or the client restarts.

**Test.** `test_bank_does_not_return_to_an_aggregator_that_loses_its_uploads` in `tests/client/test_router.py`.

**Second check.** Another independent tester (a model) cut each connection after 12 kB of downlink: each cut assignment is charged as
an upload, and a tight budget gave 2 rounds instead of 4. Counting every lost
connection was considered and not built, because two restarts of an aggregator would drive its idle banks away for good.
A connection now counts if it ends during a notice's blobs. The first version, 3a05f2e, needed one whole
frame, and its test injected one. A third tester (a model) showed that the script still failed, because a small view is one frame.
The bank now counts the bytes since the last frame.
`test_bank_does_not_return_to_an_aggregator_that_cuts_its_downloads` shows it.

**Cuts before the first byte.** The second tester's script still failed. Its relay drops the read that crosses the limit, so the
bank may get no byte of the assignment, and cannot tell that from a restart. The aggregator can: it charges the grant. Each `Heartbeat`
now has the bytes that its process has charged for the bank's unanswered assignments. If they have grown since a connection that failed,
the bank counts a lost upload of that size before it joins again. This also covers a silent cut, and a heartbeat that is read together
with a cut frame. A restart, or the cut of an idle connection, adds nothing. Earlier clients ignore the field.
The same test shows it, with `test_new_connection_learns_of_an_assignment_that_its_bank_has_not_answered` in
`tests/aggregator/test_bank_connections.py`.

On that script, the bank now loses one assignment instead of three. With and without the fix I measured 3 rounds, against 4 with the faulty aggregator stopped:
the first loss takes a whole window.
