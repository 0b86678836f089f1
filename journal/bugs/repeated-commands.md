# A repeated `model rollback` went back two versions

Found by two independent testers and a reviewer (models).

**Symptom.** `model rollback` took effect, timed out, and was repeated as the manual allows. Every bank went from version 3 to version 1.

**Cause.** The request names the version to undo, but each command read that number anew. `model promote` without a version, and `pause`, `resume`
and `cancel` without an id, likewise chose their target anew, which could be a later version or run. A repeated `resume` failed if the run had finished.

**Fix.** The file that kept an unanswered submission's id now also keeps the unanswered request of these commands, and the repeat sends that
(`reserve_request`). A resume of a finished run succeeds, and changes nothing.

**Rejected.** Request ids that the leader remembers: a repeated `pause` would then return without pausing a run that was resumed in between.

**Limit.** A repeat from another copy of the bundle, or from one that cannot be written, is a new command.

**Tests.** The four `test_repeated_*` in `tests/control/test_retries.py`.
