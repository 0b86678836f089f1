# With two of five replicas down, two overlapping restarts stopped commits

**Found by.** Independent tester of replication (a model).

**How it showed.** "3 replicas reachable, 5 required to rule out a rolled-back disk", although no machine had rebooted.

**Cause.** Two outdated witnesses could confirm each other, so the gate ignored the first confirmation by a merely witnessed
peer ([restart-witness.md](../restart-witness.md)). That was thought to be inherent.

**Fix.** Witnesses also count within a majority that has one trusted replica, and in which every witness is confirmed by all
the rest. Suppose that some of them had run on other machines, and take the first that started a member there. Each such process
enlarges its recovery quorum by one, so that quorum included a replica of this majority that had not moved. That replica has
seen the other process, and does not confirm the old witness.

**What remains.** After a restart of all processes, four of five are still needed.

**Test.** `test_two_processes_of_five_restart_together_while_two_replicas_are_down` in `tests/simulation/test_rejoining.py`.
`test_machines_that_two_replicas_have_left_do_not_vouch_for_each_other` checks that the unsafe case still waits.
