# A status request stopped the leader's rounds

**Symptom.** With 10,000 banks, one run's status took about 100 ms in the event loop. With four runs it took 350 to 510 ms (three calls, one busy core).

**Cause.** One call described every bank.

**Options.** A thread would need a copy of the ledger and the candidates, which is most of the work. Counters that follow each change would
be a second implementation of eligibility, which also changes with time.

**Fix.** `StatusScan` describes 250 pairs of bank and run in a step, and the coordinator yields between steps. The longest step still took 41 to 45 ms. With
`gc=False` on `BankStatus`, whose 40,000 instances start a full garbage collection, it takes 6 to 7 ms. The total is 330 to 360 ms. The encoding of the answer is not in these figures.

**Cost.** The banks of one answer are described at slightly different times.

**Test.** `test_status_is_scanned_in_short_steps_while_the_runs_go_on` in `tests/protocol/test_concurrent_runs.py`.
