# The tests starved each other of processor time

**Found by.** The project's CI.

**Symptom.** `test_stored_run_resumes_after_one_round_of_conversion` exceeded its timeout of 120 s. Its output shows
steady progress, and alone it takes 10 s.

**Cause.** `pytest -n auto` started 32 workers on 32 cores. Each had OpenBLAS and OpenMP pools of 32 threads, which spin
while they wait, and many also started a cluster.

**Fix.** `tests/conftest.py` gives those pools one thread, and starts one worker for two cores. No test's timeout or
workload changed. The suite then took 8.5 minutes beside other load, against 11 minutes alone before. The two changes
were not measured separately.

**Test.** None of its own: it is a setting of the test runner. `tests/training/test_trainers.py` still compares thread
counts.
