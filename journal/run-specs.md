# A run is a stored spec

**Problem.** Five modules each decided by themselves whether two things belonged to one run, by comparing settings files, model headers, the
layout of round 0 or a marker file. Their answers differed, and these bugs remained after several rounds of patches:

| Symptom | What was compared |
| --- | --- |
| A bank with the next run's bundle trained in the unfinished earlier run, and its export named the wrong parent | Only the job digest, which omits `warm_start` |
| An upgraded unfinished run ignored another `warm_start` | Only whether it was set |
| After an undone edit, the bundles had a new category key, which blocked a warm start | The settings of the latest bundles |
| The majority of round 1 chose the category key | Nothing: no key was expected |

**Design.** `RunSpec` holds the id, name, resolved settings, schema, stages, parent digest and key fingerprint. `provision` stores it in
`runs.json` and in each bundle. The first commit record of this release holds it, every later record its id, and every proof the id and the
fingerprint. Coordinators, banks and `status` compare ids, and use the settings only to word an error.

## The id

| Option | Result |
| --- | --- |
| Random, drawn by `provision` | Bundles of earlier releases have none. A new authority, which is the documented answer to a lost one, could not continue the run. |
| A digest of the whole spec | Overwriting the `warm_start` file with a later export, then adding a bank, would name a new run. Servers' old bundles do not know the key. |
| A digest of the name, the settings and the schema (chosen) | Any bundle of any release yields it. A submitted run can use any other id, because readers never recompute that of a stored spec. |

The random `run_id` of round 0 stays. One spec can be executed twice, after all coordinators are emptied, and a bank's private state
belongs to one execution.

## Where the bundle has it

A `spec.json` beside `run.toml` could be copied without it, or replaced in a separate step. The spec's own values are therefore the table
`[provisioned]` of `run.toml`: one atomic file. The commit record has the spec as opaque text, because its digest is that of its
re-encoding, and a new field with a default would change it.

## The key

| Option | Result |
| --- | --- |
| The generated key's fingerprint binds every bank | Breaks the documented deployments whose banks set `category_key_path`; the operator cannot know of them. |
| Only a declared fingerprint binds | The default would still be a vote. |
| A bank checks the fingerprint in its own bundle | A stale bundle has both the old key and the old fingerprint. |
| The signed fingerprint binds banks that use the bundle's key, and all if it is declared (chosen) | A wrong key never encrypts an upload. |

Round 1 adopts the expected key if most of its banks sent it, and another key only if all did. Unanimity for every key came first, and was wrong:
one bank that sent a false fingerprint repeated the round forever. Adopting the expected key from any one bank would let a bank that forgot its
`category_key_path` bind the others to the operator's key. The merge takes the fingerprint from the committed spec, so round 0's state is
unchanged and the audit can repeat it. Among banks with an undeclared key of their own, one with another key still stops the others of that
round, with an error that names both fingerprints; declaring the fingerprint confines that to the one bank.

## Migration

There are no steps to interrupt at a coordinator or a bank. The spec is part of an ordinary commit, and a bank's `spec_id` of an ordinary write
of its progress. Until then, `runs/migration.py` and `coordinator/migration.py` compare the stored run with the spec. For an unfinished warm
start before record format 3, that means finding the file's encoder in the state of round 0. `provision` stores the imported `runs.json` before it
touches a key, and the new spec before any bundle. A test that interrupts it at every rename and deletion found one
loss at once: after a kill between setting the keys aside and deleting their fingerprint, undoing the edit left the bundles without a key.

**Wrong guess.** That ids make the marker `warm-start.verified` needless; 3cbdd61 deleted it. With only new content at the same path, the id is
the same, so coordinators that were emptied in turn went on with the earlier run. A changed file cannot name a new run either: an operator may
overwrite it and then extend the run. `coordinator/parent_model.py` therefore keeps that rule, now against the committed parent digest. Round 0 also
checks the file against the provisioned digest, which catches a stale copy at one coordinator.

**Limits.** If a coordinator lacks the file, or has pruned round 0, it cannot tell which warm start an unfinished run before format 3 had. A bank whose
old bundle omits the run's `warm_start` is now refused, and needs the current `run.toml`.

## What an export names

Its run, parent and commit time come from the committed spec, which reaches a bank in the signed proof. The bundle's parent digest would be wrong
after the file was overwritten and the run provisioned again. Putting them into the model blob would make equal models differ, and the audit compares blobs.

## Types for submitted runs

`RunStatus` and `ModelSeries` are pure and have no caller yet; a client checks its `ApprovalPolicy` if `node.toml` has one. Three choices in them matter to the scheduler that will use them.
Every event may be repeated, because a request is retried after a lost answer; for the same reason a rollback names the version that it undoes. A version becomes
current only by a comparison with the version that is current at that moment. A bank approves a column together with its role, because a column
that it offered as `id` would be listed in the census as a categorical one.

**Tests.** `tests/runs/`, `tests/coordinator/test_imported_runs.py`, `tests/provisioning/test_interrupted_provision.py`,
`tests/lifecycle/test_next_run.py`, `test_warm_start_copies.py`, `tests/provisioning/test_key_changes.py` and
`tests/privacy/test_deployed_key.py`.
