# A lost directive lost the catalog for good

**Found by.** The simulation's `concurrent` profile, in its first schedule. No release had this bug.

**Symptom.** Banks never learned that a run had failed or was cancelled.

**Cause.** The leader sent each catalog once on a link. The simulation loses single messages, which TCP does not, but all other state that progress needs is
repeated until it is acknowledged.

**Fix.** A report names the digest of the aggregator's catalog, and directives carry the catalog until that matches.

**Test.** The `concurrent` and `masked` schedules of `tests/simulation/test_schedules.py`.
