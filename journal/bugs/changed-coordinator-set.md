# A changed list of coordinators lost committed rounds

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** Five coordinators became three while two of those lagged. The run fell from round 15 to round 3, without
an override or a damaged disk. Going from one to three gave a false durability violation in the audit.

**Cause.** Every majority was computed from today's `run.toml`. Nothing recorded the set that had acknowledged the
stored rounds, and no document forbade the change.

**Fix.** A state directory records the names in `replicas.json`. With rounds and another list, the coordinator exits,
unless it has `--force-recovery`. Replicas also report their lists, and ignore a peer with another one: otherwise an
emptied replica could join five and then lead with a majority of three. The audit judges a round by the list that its
leader logged.

Rejected: a refusal in `provision`, which cannot know whether the run has started. Limit: a directory of an earlier
release has no list, and adopts that of its first start with this one. Cost: replacing a coordinator under another
name now needs the override.

**Test.** `tests/coordinator/test_replica_set.py` and `tests/provisioning/test_coordinator_changes.py`.

**Second check.** Another independent tester (a model) lost the same rounds by upgrading and shrinking the set in one stop. `provision`
now refuses another list for a run that an earlier release provisioned last. It cannot see an edit of a bundle by hand, nor whether the
coordinators were started between two of its calls. Test: `test_upgrade_keeps_the_coordinators_that_no_state_directory_has_recorded`.

**Third check.** That tester then lost the rounds with two calls of `provision`. A directory without a list is now refused if its witness names a
peer that is no longer configured: `test_directory_of_an_earlier_release_loses_no_peer`. After a reboot there is no witness, but then all three
must meet, and one of them has every round of five. Open: shrinking to one lagging replica after a reboot. A backup from before a change of the
set is refused too; the replica catches up from an empty directory instead.
