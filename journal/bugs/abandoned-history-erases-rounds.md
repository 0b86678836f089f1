# One replica from an abandoned history erased the later rounds

**Found by.** Independent tester of restores (a model).

**How it showed.** After a restore of all replicas, or after `--force-recovery`, one replica returned with its former
directory. The two healthy replicas fell from round 24 to round 7, and deleted those states.

**Cause.** The restored history counts generations on from the backup, so the abandoned one can have higher or equal
numbers. Both have the same round 0, so an id of the run cannot tell them apart.

**Fix.** Each generation gets a random id, and the key `ancestry` lists the last 32. Disks have diverged if the newer lacks
an acknowledged round of the older, or a generation in which the older saw a leader. The rest is as in
[foreign-directory-erases-run.md](foreign-directory-erases-run.md). A generation records whether it was forced, so
that a replica which was absent during an override archives its rounds and rejoins by itself.

**What failed first.** The first version dropped a last record that the mirror could not verify before it wrote the archive.
One of 200 schedules showed that this can be a committed round. Now only a damaged line of a round that the mirror has reached
is dropped without one.

**What remains.** Two of five replicas may return before the forced history has had a leader. Neither history then has a
majority, and all wait with that cause until the operator moves one away. One of 600 schedules did this, because the script took
a restored round for a new one. It now waits for that leader.

A later analysis of that schedule found no safe rule. Three disks had the forced generation, and two of them its first claim. The third
counts as compatible with both histories, so each has only two opponents. Two rules were considered, and neither was built:

- *A majority that stores an override decides.* Before the claim is visible, a quorum may continue the other history, and commit rounds. If two
  disks then roll back to the override, the rule would archive those acknowledged rounds without an operator.
- *A stored override counts as a led generation.* An override that reached only one disk would then block a start that succeeds today.

The first rule needs a second change: no seed from a disk without the override while a majority may have it.

**Cost.** One more etcd key and larger reports; no format version changes. Mirrors of 9d71605 have no ancestry, and are
compared by their rounds alone. An archive keeps its blobs until the operator deletes it.

**Test.** `test_abandoned_rounds_leave_a_log_only_under_the_override_and_are_archived` and the `abandoned-history` schedules
in `tests/simulation/test_histories.py`. `test_history_bugs.py` shows that they find the loss without the fix.
