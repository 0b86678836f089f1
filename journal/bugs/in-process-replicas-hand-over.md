# A test of in-process replicas failed when its leader handed over

**Found by.** The full test run, read by a developer (a model).

**Symptom.** `test_corrupt_deltas_are_repaired_before_the_replica_serves` failed in one of two full runs, before it
had injected any fault. Its leader had handed over, because its processor probe took 0.111 s against 0.022 s.

**Cause.** These tests run three replicas in one process and keep one `Leadership`. On a saturated machine the probes'
threads get unequal shares, which the replicas take for unequal machines.

**Fix.** Replicas inside a test's process report equal probes. The assertions and workloads are unchanged, and
replicas in their own processes still measure.

**Test.** The fixture in `tests/replication/conftest.py`.
