# A run that killed its leader did so at every leader, without end

**Found by.** Reading the code (a model).

**How it showed.** An exception fails only its run. A merge that exhausts the memory or crashes in native code raises none, and the next leader
repeats it, so no other run commits either.

**Fix.** `coordinator/crash_guard.py`. [run-service.md](../run-service.md#failures) has the options.

**What remains.** Each coordinator dies once before one of them has the evidence. A trial that takes over 30 s counts as passed.

**Test.** `test_run_that_kills_its_leader_fails_and_one_that_was_merging_at_a_kill_goes_on` in `tests/coordinator/test_service.py`.
