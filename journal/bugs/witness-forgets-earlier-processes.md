# Two replicas of three waited for the third after plain restarts

**Found by.** An independent tester (a model).

**Symptom.** B is stopped. A's process restarts and commits with C. Both stop, and A and B start: they wait for C, although nothing rebooted.

**Cause.** Once a process had caught up, its successor's witness forgot all earlier processes. B had last seen one of those, and so took A for a replica that had run on another machine.

**Fix.** The witness keeps up to 64 *ancestors*, and a peer that last saw any of them confirms the process. That is as safe as before: a process on another machine has no confirmed
witness, so its recovery quorum has seen it, and those peers no longer name an ancestor.

**Cost.** Up to 1.2 kB in each report. Beyond 64 restarts during a peer's absence, the replicas wait as before.

**Tests.** `test_two_of_three_resume_although_one_has_restarted_while_the_other_was_down`, and `test_machine_that_a_replica_has_left_is_not_confirmed_by_its_earlier_processes`.
