# A test emptied an aggregator that had not started yet

**Found by.** A full test run on a loaded machine.

**Symptom.** `test_other_copy_of_the_warm_start_never_stops_a_coordinator_from_training` failed once with
`FileNotFoundError`.

**Cause.** Its two rounds ended through one aggregator while the other was still importing its modules, so that one
had no state directory to delete.

**Fix.** `Consortium.finish_run` also waits for every server's state directory. No assertion or limit changed.

**Test.** That test, and the others that use `finish_run`.
