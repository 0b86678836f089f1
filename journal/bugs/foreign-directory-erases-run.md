# One replica on the directory of an earlier trial erased the run

**Found by.** Independent tester of the operator's tools (a model).

**How it showed.** A follower started on the directory of a trial that had only round 0. Both healthy replicas truncated
their logs, and then pruned every blob of the run.

**Cause.** The digest of round 0 identified a run only once round 1 had confirmed it. Beyond that, the gate ranked disks by
watermarks, which are not comparable between histories, and a follower discarded whatever the seed lacked.

**Fix.** The mirror now verifies the last line of the log, so round 0 alone identifies a run. `divergence.py` compares disks
by their acknowledged rounds, and a disk that differs from a majority counts as empty and waits with the cause.
Independently of the gate, `History` refuses a generation that lacks a committed round, except under `--force-recovery`, and
archives the directory in `abandoned/` before any record leaves the log.

**Test.** `test_directory_of_a_run_with_only_round_zero_is_refused` in `tests/simulation/test_histories.py`.
`test_history_bugs.py` takes the comparison out (`seed_from_other_run`), and the random schedules then lose rounds.
