# `status` judged a run by another run's timeout

**Found by** the developers, from the code.

**Symptom.** Beside the observed run, one with a longer `rounds.timeout_seconds` was called stalled in its first rounds, and one with a shorter timeout too late.

**Cause.** `status` has the settings of the observed run only, and used them for all.

**Fix.** The leader reports each run's timeout with its open round.

**Test.** `test_first_round_of_another_run_is_judged_by_its_own_timeout`.
