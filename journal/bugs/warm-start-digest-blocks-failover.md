# Another copy of the warm start kept coordinators from leading

Found by an independent tester of the operator's tools (a model), in its check of 92026a1.

**Symptom.** Each coordinator exported the same round as its warm start. After one crash of the leader nothing committed, and `status` advised
emptying all state. A replica that was replaced after a later export had overwritten the file never led either, and exited at its next start.

**Cause.** 92026a1 took the bytes of that file for part of the run's identity. Two exports of one round order their metadata differently, and
only round 0 needs the file.

**Fix.** The digest covers only the tensors. It is compared only by a coordinator that first meets a run after its end, where the alternative is
to deliver the earlier model. A difference never ends the process.

**Cost.** If an unfinished run's coordinators were emptied in turn, and only the content of that file had changed, that run went on.
unfinished-run-ignores-new-warm-start.md closes that case.

**Test.** `test_other_copy_of_the_warm_start_never_stops_a_coordinator_from_training` in `tests/lifecycle/test_next_run.py`.
