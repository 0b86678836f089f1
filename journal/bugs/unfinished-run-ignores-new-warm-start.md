# An unfinished run was taken for the next one, whose warm start had the same path

**Found by.** The author of warm-start-digest-blocks-failover.md (a model), as the cost of that fix.

**Symptom.** The operator overwrote the `warm_start` file, and emptied the coordinators one at a time. Each fetched the unfinished
run from the others, and it went on from the old file without a message.

**Cause.** The file was compared only after a run's end, so that another copy of it could never stop training.

**Fix.** The two cases differ in whether the replica was there when the run began. One that starts empty writes an empty
`warm-start.verified`, and deletes it if it catches up before round 0. A majority must do so to store that round, and always
leads, so every later majority of these disks has a leader. A replica that fetches the run compares the file, also after a restart,
and stays a follower if it differs. Once all have been emptied, nobody leads, and `status` names the file.

**Cost.** A disk that is replaced after the file was overwritten cannot be told from this. That replica stores and acknowledges, but
does not lead until the file is moved away and it is restarted, as its message says. The earlier run also goes on until its last
original coordinator is emptied, and a bank cannot see the file. The documented change of `training.seed` covers both.

**Wrong guess.** A first version of the second test started two of three empty replicas, and timed out: a first start needs all.

**Tests.** `test_unfinished_run_stops_once_every_coordinator_is_emptied_for_another_warm_start` in
`tests/lifecycle/test_warm_start_copies.py`. `test_majority_that_stored_round_zero_accepts_the_run_with_another_warm_start` guards the earlier fix.
