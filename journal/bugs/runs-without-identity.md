# Nothing told one run from the next

Found by the independent tester of the operator's tools (a model). journal/revocation.md had noted that a proof names the job and not the run.

**Symptom.** With only `warm_start` changed and the servers emptied one at a time, each fetched the earlier run from its peers, and
every bank stored the earlier model and exited 0. A bank that kept its state hung without a message, and exported the earlier
model. `status` called a run without any round "Finished after 6 rounds".

**Cause.** The job digest was the only identity. It omits `warm_start`, and is equal for two runs with equal settings. The
monitoring cache did not even have that.

**Fix.** There are two questions, with two answers.

- *Is this the same history?* The leader draws a `run_id` for round 0, and every record and proof carries it. A bank adopts the id
  of its first proof. A bank that is ahead of the leader used to get no proof at all; its catch-up now brings one.
- *Is this the run that was configured?* Round 0 stores the settings by key, and the digest of the warm start. Each coordinator
  compares them with its bundle. For a stored run, the header of the final model has the settings. A bank compares that header too,
  because it may start while the servers still have the earlier run.

**Rejected.** An id from `provision`: it cannot tell the next run from an added bank. `warm_start` in the job digest: an
operator who provisions first could no longer export the warm start. A coordinator that exits whenever it finds another run: after
one emptied replica has exited, the operator empties the second, and the earlier run has lost its majority. Drawing the id inside
`Committer` broke the simulation's replay.

**Limits.** With equal settings and an equal warm start, emptying the coordinators in turn is exactly the replacement of three
disks, so the steps say to change the seed and to stop all servers. Two runs that both began before this change have the same, empty
id. An unfinished one of those does not know its `warm_start`. An aggregator that lies can replay an earlier run to a bank with an
empty state directory, or make a starting client exit.

**Cost.** Commit record 3, bank progress 3, monitoring cache 2 (an older cache is dropped). The frames keep their shapes: the id
follows the job digest in the statement's first field. A bank's state from a trial that never passed round 0 is now refused too.

**Tests.** `tests/lifecycle/test_next_run.py`.
