# A repeated `model rollback` went back two versions

Found by two independent testers and a reviewer (models).

**Symptom.** `model rollback` took effect, timed out, and was repeated as the manual allows. Every bank went from version 3 to version 1.

**Cause.** The request names the version to undo, but each command read that number anew. `model promote` without a version, and `pause`, `resume`
and `cancel` without an id, likewise chose their target anew, which could be a later version or run. A repeated `resume` failed if the run had finished.

**Fix.** The file that kept an unanswered submission's id now also keeps the unanswered request of these commands, and the repeat sends that
(`reserve_request`). A resume of a finished run succeeds, and changes nothing.

The leader also refuses a repeated submission whose run has already left the list, which would have run under its id again.

**A bug of that fix.** A second tester (a model) lost the answer to `model promote`, rolled back, and promoted a later version: the stored request replaced
the new command. Any other command about the same model now discards it, and any other command about runs that of `pause`, `resume` or `cancel`.
Commands about runs keep a model's request, because an operator may well pause the schedule before repeating a rollback.

**Related.** A run that began before a rollback to its parent still became current, because only a version that it had not compared was protected.
Each promotion and rollback now marks the unfinished runs of that name (`is_overridden`), so this also holds if the operator returns to the version
that the run has compared. A `resume` of a failed run no longer bypasses the limit of unfinished runs, or gives a schedule two.

A third tester found two more stale requests. A submission whose run was cancelled since returned that run and started none, and a promotion
survived a submission for its model. Both are now forgotten.

**From another copy of the bundle.** The file did not help there, or in a read-only bundle: the rollback went back two versions. A refused `model promote 9` also
deleted it, and a stored promotion could move the banks back from a version that a schedule had made current since. The leader now stores a promotion or rollback
that named no version (`ModelSeries.unconfirmed_change`), and the command confirms the answer in a second request. A command that fails has sent no confirmation, so
its repeat finds the change and does nothing. The cost is one more write.

**A new command was swallowed** (found by an independent tester, a model). If only the confirmation was lost, the next rollback changed nothing and exited with 0. The bundle now stores a
confirmation that it could not deliver, and sends it before its next change. A `model promote` after a scheduled run had added a version also counted as the repeat. The two readings
differ there and nothing tells them apart, so it is refused until the version is named.

**`run submit` from another copy** made a second run. A submission is now confirmed in the same way, for one more write. Two operators may submit the same file at once, so the second waits 10 s for the
first's confirmation before it takes that run for its own. My first version let anybody's `pause` confirm it, so the submitter's repeat made a second run; an independent tester (a model) found that. I rejected failing a command whose confirmation gets no answer: if the confirmation had arrived, the repeat would be a second change.

**Rejected.** Request ids that the leader remembers: a repeated `pause` would then return without pausing a run that was resumed in between.

**Limits.** A `run cancel` without an id from another copy of the bundle is a new command. After a lost confirmation, another copy cannot know whether the first command got its answer: the leader
has the same state in both cases. Its equal command counts as the repeat, and both commands say so on stderr.

**Tests.** `tests/control/test_retries.py`, `test_run_replaces_no_version_that_the_operator_has_made_current_since_it_began`, and two in
`tests/coordinator/test_run_service.py`.
