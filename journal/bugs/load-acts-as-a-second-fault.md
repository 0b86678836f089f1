# Process tests took a stall of the machine for a fault of the product

**Found by.** A full test run, and runs that stop random processes of each test for 0.2 to 2 s.

**Symptom.** `test_killing_one_server_aborts_no_round_and_no_bank_pays_twice` counted three repeated uploads after a handshake had
taken over 2 s. `test_each_fault_has_its_effect` counted three answers to one duplicated upload. A test of the router lost its
connection when the process that has both ends stalled.

**Cause.** The failure detectors fire after 0.6 to 3 s. To them a stall is a fault, and the product's response is right. The
tests count uploads, epochs or connections, and so assume that their own faults are the only ones.

**Fix.** The fixture `long_timeouts` multiplies the detectors' timeouts by five in the processes of such tests. Their assertions,
faults and seeds are unchanged. With a stall of 0.3 to 2 s about every 5 s, one run of the tests that have the fixture passed.
The router's tests have a silence margin of 5 s.

**What it costs.** These tests no longer show that the default timeouts suffice on real sockets. `tests/simulation` shows that in
virtual time, and `benchmarks.cluster.failover` on real processes. The tests of lasting link faults, of random faults and of recovery
keep the defaults.

**Also.** `tests/aggregator/test_outages.py` counted connections by port number alone, although other tests use the same numbers on
other loopback addresses. Two tests of the meters slept for 50 ms instead of waiting for the server's count.

`test_bank_that_was_killed_before_its_last_outcome_fits_the_same_head` read the event log as soon as the link to a version existed,
and a stall between the two showed that the event comes later. It now waits for the event.

`.ci/run` fixes `PYTHONHASHSEED`, because simulated schedules repeat only with it. No failure of that kind was seen.

**Check.** After these changes, 1,315 tests of the directories with processes passed once with a stall of 0.2 to 2 s about every 6 s
and delayed fsyncs. Twelve cases of leader failures, operations and the dashboard passed three times each in the same way. That does not bound a rare failure.

**Later.** The slow handshakes had [two causes](slow-taken-for-dead.md), both fixed, and `tests/cluster/test_faults.py` has the default timeouts again. Its five cases that had the fixture passed ten times each, four to six copies at
once on four cores. A stall of one process beyond a detector's timeout is still a second fault, and would fail them.
