# `status` and the dashboard stated causes and times that they did not know

**Found by.** Independent tester of the dashboard (a model).

**How it showed.** A paused local run was "Stopped ... repeat simulate". A run that had just resumed was "Stalled for 10
min". A revoked bank was "busy". All banks were "missing" while the aggregators were down or unused.

**Cause.** Silent servers were taken for stopped ones. The age of the latest commit was taken for the length of a stall.
The leader has one state for every bank that it does not hear from, and monitoring guessed the reason.

**Fix.** A run is stopped only if no launcher holds its lock; `/proc/locks` shows that, whereas trying the lock could
make a starting launcher fail. A stall is at most as old as the oldest coordinator process, so a change of leader still
does not hide one. Aggregators report when they last rejected each member, which gives the new bank state `refused`.
Banks are `unknown` while the leader uses no aggregator, or not one at which banks wait, and the stall names that
aggregator.

**Test.** `test_run_whose_launcher_exists_is_not_stopped`, `test_time_in_which_no_coordinator_ran_is_no_stall` and the
three tests of banks' states in `tests/monitoring/test_evidence.py`.
