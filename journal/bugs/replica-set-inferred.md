# The replica set of an older state directory was guessed

**Symptom.** A follower of 9d71605 stopped at round 3 while the others reached round 13. After an upgrade it was provisioned as the only
coordinator, led, and opened round 4 again. Its logs were intact. The audit had the same flaw: after a change from five coordinators to
three, it accepted an earlier round that two of five had acknowledged.

**Cause.** Releases before bf1bf5d store no set. The coordinator accepted any list unless its logs happened to contradict it, and took a
`term_started` event as proof that it had no peers. The audit used the set of any later process. Both treated missing evidence as agreement.
Two earlier fixes (lagging-replica-runs-alone.md, audit-after-upgrade-and-new-coordinators.md) had each added one more contradiction to look for.

## Options for the coordinator

| Option | Result |
| --- | --- |
| Look for one more event | Leaves deleted and rotated logs, and five replicas that become two lagging ones and a new one. |
| `provision` records the earlier list in the bundle | Wrong if the earlier release's `provision` had changed the list, if the bundle is edited, or if the authority is new. No help for a damaged `replicas.json`. |
| Refuse every directory without a stored set | Safe, but every upgrade would need `--force-recovery`, which also turns off the check for rolled-back disks. |
| Start only with proof (chosen) | An ordinary upgrade needs no flag. |

The proofs do not depend on what the earlier set was. A replica that alone acknowledged its latest round was a majority by itself. Three
directories with rounds intersect every majority of at most five, and an empty directory does not count. A peer with rounds and a stored set
has passed one of these checks. The witness stays as a reason to refuse: with it, two of the three could start a generation without the third.

**Cost.** The first start after such an upgrade needs three coordinators, also where a witness would let two suffice. A set of seven that is
reduced to three in the same step is not detected; the documents allow 1, 3 and 5.

## The audit

One process has one set, so the names in all its acknowledgements are a subset of it. A minority of that subset is a violation. Any other
round without a logged set is listed as not checked. It makes the verdict inconclusive if it lacks a majority of all names that the files
contain, or if a coordinator was ever started with the override.

**Tests.** `tests/coordinator/test_replica_set.py`, `test_replicas_without_a_stored_set_do_not_continue_with_an_empty_one` and
`test_unlogged_set_of_coordinators_is_not_assumed`.
