# An upgrade test read the witness of an earlier pytest run

**Symptom.** In the second of two full runs on one machine, the only coordinator of a stored deployment refused to start, because the
stored run's coordinators included two others.

**Cause.** A witness is in shared memory, and named after its state directory's path. pytest had reused the path of a test with three
coordinators. The refusal is right for such a witness.

**Fix.** Restoring a fixture deletes the witness of each path. No limit, timing or seed has changed.
