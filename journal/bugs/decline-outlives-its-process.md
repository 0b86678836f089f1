# A restarted bank got no work until the attempt timed out

**Symptom.** Two banks exited with an error in round 2, and were corrected and started again within seconds. They caught up, and then waited 120 s.

**Cause.** A worker that fails now declines its assignment, so that the bank is free for its other runs. The aggregator withholds a bank that has
declined for the rest of the attempt, by name, so the next process inherited that.

**Fix.** An enrollment that asks for a catch-up comes from a new process or worker, and lifts the decline. A reconnection does not, and nothing lifts a rejection.

**Test.** `tests/protocol/test_bank_session.py::test_decline_binds_the_process_and_not_its_successor`
