# A restored run never committed again, and `status` blamed missing banks

Found by the independent tester of the operator's tools (a model).

**Symptom.** After a restore of all replicas from an older backup, the banks were connected and printed nothing. `status` called them missing, and
said that the run continues by itself.

**Cause.** A bank gets no work before the highest round that it has seen. Nothing reported that, and no document had a way on.

**Fix.** The client prints both rounds. Aggregators report such banks, and `status` names the loss. docs/operations.md has the steps: a new run,
with the restored round as its warm start.

**Rejected.** Resuming the same run. It needs a bank that has seen round 9 to train on round 6, which breaks promise 3. The tester's script passes
only if that run commits again, so it still exits 1.

**Test.** `tests/lifecycle/test_restore.py`, which follows the steps and audits the new run.
