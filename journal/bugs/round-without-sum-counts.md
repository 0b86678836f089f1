# A round without a sum was committed empty, and counted

**Found by** an independent tester (a model), whose record check showed an empty round after each reboot of the coordinators.

**How it showed.** A run with `rounds.count` lost one step, and an extension by one round trained nothing. A stall of 3 s did the same in a first round, whose third replica had not yet
announced its key. After such a round, two evaluation sums could differ in one bank.

**Cause.** Only a commit could draw a new secret. The stages saw the empty sum as a round, and the rule for evaluation sums looked only at the latest record.

**Fix.** A round without a seal is retried under its number: one write stores a new secret, lifts the rejections, and raises the attempt beyond the staleness limit. Aggregators and banks
already drop stale payloads, so they needed only the new keys, which come with the directive and the proof. The leader ignores the evidence of stale payloads, which it would otherwise reject.

A round with a seal cannot keep its number, because its masks may have been released. Nor can one whose layout must change, which is part of the committed state. These still commit an empty record.
The state counts them, the stages never see them, and `rounds.count` excludes them. The record names the banks of the sums that the next one must not nearly repeat.
That covers every stage but training: a seal of round 1 that is abandoned for one revoked bank would otherwise differ from the next in that bank's histograms.

My first version compared with one earlier sum at a time, and a second tester made it reach the quorum before the second comparison. The banks to leave out are now chosen against all
of them together (`test_repeated_sum_differs_from_both_earlier_sums_in_a_whole_group`).

**After a reboot.** A reboot between a seal and its commit still left such a record: 1 of 9 abandoned rounds in a record of a service under reboots. A reboot looks like a restore, and a
backup can hold a seal that was never acknowledged, and that another replaced. Completing it would release a second sum of the same uploads.

| Option | Verdict |
| --- | --- |
| A second write that marks the seal as acknowledged | Adds a write and an fsync to every masked round. |
| Retry under the same number | A second sum for that round, if the masks were released. |
| Complete it unless the directory is a copy | A snapshot of whole disks is no copy. |
| Let a secret be sealed only in the generation that drew it, so that etcd orders at most one seal | Built and dropped: every restart of a majority, and of a single coordinator, made all banks upload again. |
| Complete a seal that the disks show to be irreplaceable | Chosen. |

A seal in a mirror was ordered by etcd. If a majority has also stored it, every later leader of that history saw it, whatever a restore has lost since. The seed of a new history checks
the second from the reports (`create_inheritance`), and each mirror names the replica that wrote it, so that copies of one backup count once. The first leader then gives that secret
the new history's id, in one write, and goes on as after any failover. An ordinary round is unchanged.

My first version required the majority to have the seed's whole mirror. With several runs on loaded cores the followers often lack the latest write, and 1 of 4 stored seals
in 11 reboots was still skipped. The reports now have a digest of each entry.

**A seal that was only staged** still left an empty record: 2 of 14 reboots of a continuous run. It might have been released, or never ordered. A key holder now releases a seal only from its mirror,
so one that is in no mirror has no sum. The first leader deletes it, and the round is retried. The leader has seeds of its own, so it asks for no release before its own mirror has the seal.

My first version also retried a mirrored seal if a majority had its secret and lacked it, because I took an old disk from within that round for rare. An independent tester (a model) made one with the backup of a paused run,
and got two sums. After a reboot, no disk can prove that it never had a seal, so such a round is skipped again. Ordering a seal in etcd only after a majority has staged it would settle that case, for one more round trip in every round.

| Option | Verdict |
| --- | --- |
| Complete a staged seal unless the directories are copies | No added wait, but a snapshot of whole disks could bring back a seal that another had replaced: two sums of the same uploads. |
| Holders remember a staged seal that a claim has displaced | Needs a new durable entry, and does not settle a seal that a minority has staged. |
| Retry every seal that cannot be completed | A second sum for a round whose masks were released, in plain reboots. |
| Release only from the mirror | Chosen. The commit already had to wait for that mirror write, but it overlapped the release and the merge. |

**A restore gave the open round a second sum.** The first fix retried every round without a stored seal, also after a restore that had lost its seal. The seed now counts the disks that are copies of another
replica's, and empty ones under the override. Unless a majority has its own, the open round is skipped, as in 8324d74. My first version counted empty disks without the override too; the simulation showed a skip after one wiped disk beside a replica that had never joined.

An independent tester (a model) still got two sums from a single coordinator's backup, from each replica's own, and from one of 8324d74, whose mirrors name no owner. The inode check that guards the revocations now also marks the
replica as a copy, and `inodes.json` is renewed only once it has caught up (`test_lost_rounds_are_reported_and_the_next_run_passes_the_audit`). Moving a majority's directories to other disks therefore costs one empty record.

Another tester (a model) found that a replica which outlived a reboot of the others refused the adopted seal, because it had the secret of the old history in memory. It now reads the secret again
(`test_holder_that_outlives_a_reboot_of_the_others_releases_the_adopted_seal`).

With that first version, in a record of 20 reboots under load, with 403 merged rounds, 38 rounds were retried and none was committed empty.

**What remains.** An empty record changes no model, and counts only towards the limit of 1,000 rounds. It is still committed in these cases.

- The round may have a sum that must not or cannot be merged: its stored seal has a bank that was revoked since, lacks a raised quorum or has lost its keys, a restore may have lost the seal, or a reboot finds it in a mirror but on no majority.
  A retry would be the round's second sum, so the two promises exclude each other.
- Its layout is too small for a grown cohort. The layout is part of the committed state, so only a commit can change it.

A rollback that no server can tell from a reboot can give the open round's number a second sum, of new uploads under a new secret: a snapshot of whole disks.
So can a majority's own backups that are copied over their files, which keeps the inodes; an independent tester (a model) showed that. Without a reboot the witness shows it, and the disk now counts as a copy
(`test_own_backups_that_are_restored_without_a_reboot_give_no_round_a_second_sum`). That evidence lasts for one start, so a reboot or a second start before the replica has caught up still hides the rollback.

**Cost.** A retry doubles the round's timeout, as stale payloads do. Commit records have format 6. A release waits for the leader's mirror and the holder's, and the first leader after a reboot makes one more write.

**Tests.** `test_reboot_while_a_seal_is_only_staged_retries_its_round`, `tests/replication/test_inheritance.py`, the planted bug `restored_round_gets_a_second_sum`,
`test_reboot_after_a_seal_is_stored_completes_that_seal`, `test_seal_that_another_may_have_replaced_is_not_completed_in_a_new_history`,
`test_reboot_before_a_seal_is_stored_retries_the_round_under_its_number`, `test_rounds_without_a_sum_count_towards_nothing`, `test_repeated_sum_is_compared_with_the_sums_before_a_skipped_round`, and the simulation, whose `check_no_empty_round`
now accepts an empty round only with a seal or a changed layout.
