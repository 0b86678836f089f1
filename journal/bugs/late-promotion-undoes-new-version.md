# A delayed `model promote` returned every bank to an older version

**Finder.** The simulation of the service, in 1 of about 10,000 schedules (seed 12248).

**Symptom.** The command read that version 1 was the latest. Before its request arrived, a run made version 2 current, and the request then made version 1 current again.

**Cause.** A request without a named version carries the number that was the latest, and the leader did not check that it still is.

**Fix.** The leader refuses it, and the message says to repeat the command.

**Test.** `test_promotion_of_the_latest_version_is_refused_if_another_arrives_before_it`.
