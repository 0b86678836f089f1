# A restore readmitted a revoked bank

**Found by.** The independent tester of backup and restore (a model).

**Symptom.** All replicas were restored from a backup older than a revocation, and one aggregator started with an
empty state directory. The revoked bank was merged in 40 of 40 rounds, although the other aggregator still had the
revocation on disk.

**Cause.** Revocations flowed only from the leader outwards. A new epoch united the replicated list with the leader's
own, and ignored what aggregators and followers knew.

**Fix.** An aggregator stores the proof with the most revocations in `revocation-proof.bin`. It posts that proof to
every coordinator when it starts, and whenever the leader's proof lacks a serial. A coordinator posts the serials of
its bundle and state directory when it starts.

Rejected: plain serials in an aggregator's report, which would let one aggregator revoke every member for good. A
coordinator signs the proof, so an aggregator can only return what a coordinator once said. A replica that has not
caught up refuses a peer's serials, because that peer may itself be revoked.

revocation-lost-in-next-run.md narrows the next limit.

Cost: one small file at each aggregator, and one request per coordinator at each start of a server that knows a revocation.

**Test.** `test_restore_keeps_a_revocation_that_one_server_knows` in
`tests/provisioning/test_restored_revocations.py`.

**Second check.** An independent tester of revocation (a model) saw the revoked bank get an assignment in 4 of 8 restores
in which only a follower knew. The future leader had refused that follower's report while it was catching up, and led
before the retry. It now holds the report for up to 5 s. That narrows the race, and has no test of its own: a server that
starts late still reports late.

## When no server's state knows the revocation

**Cause.** The fix above needs a survivor, and does not wait for it. With every state directory restored and read-only bundles, the
coordinators took an old list for the current one, because nothing told a restore from a power loss.

| option | verdict |
| --- | --- |
| Wait for the operator after every start without a witness | A power loss would no longer resume by itself. |
| Wait for the operator after every restore | Breaks the documented restore, even where the machines still know the list. |
| Keep the list in the witness, in `/dev/shm` | Lost in the reboot that usually precedes a restore. |
| An expiry date in the list, as in a CRL | Needs the authority online, and admits the member until the date. |
| Detect a copy by a file's change time | `chown -R` in a container's entry point would look like a restore. |
| A copy of the list in the cache directory, and inode numbers that show a copied state directory | Chosen. |

**Fix** (`coordinator/revocations.py`). A coordinator fsyncs each revocation to a *host copy* in the user's cache directory, which systemd
leaves writable, before it acknowledges it. `inodes.json` has the inode numbers of the state directory and its lock file. If they differ,
the directory is a copy, and the replica does not start until it has united the lists of a majority that have a host copy or their own
directory. Every acknowledged revocation is in one of those. A list whose sender another list revokes is ignored. If there is no such
majority, the replica waits for `provision publish-revocations`. That command, like `revoke`, presents a certificate that the authority has
just signed, because the operator's own may be the one whose revocation was lost.

The host copy alone solves a restore on the same machines, without any new step. The inode check alone would make every restore wait. Together,
only a restore of a majority on new machines waits.

**Limits.** A snapshot of a majority's whole disks has old host copies and the same inodes, so it looks like a power loss; that needs an
external witness. A backup of an earlier release has no `inodes.json`, so on new machines it starts with its own list. With
`--force-recovery`, one complete list suffices. In these cases the servers that know more still report it.

**Tests.** In `tests/provisioning/test_restored_revocations.py`: `test_restore_keeps_a_revocation_that_only_host_copies_have` (the former
expected failure), `test_restore_on_new_machines_admits_nobody_until_the_authority_publishes` and
`test_power_loss_resumes_by_itself_even_without_the_host_copies`. `test_restore_keeps_a_revocation_that_one_server_knows` now deletes the host
copies and publishes an outdated list, so that it still tests the survivor's report.

## When whole disks are restored

No server can tell a snapshot of all disks from a power loss, so the external witness is the banks. Each keeps the signed catalog with the most
revocations, as an aggregator does. If a later catalog lacks one, it returns its own once for each connection, and the aggregator adopts and
reports it. The revoked member is admitted until the first such bank connects.

**Test.** `test_bank_returns_a_revocation_after_a_restore_of_all_whole_disks`.

**No complete fix is possible on the servers.** After such a restore, every file and key of the servers is as it was before the revocation, so they must act as they would have after a power
loss at that moment. Refusing the member means waiting for someone outside after every power loss. An earlier release's backup on new machines likewise equals an upgrade in place. While the member is admitted
it can download, but a round merges it only with a quorum, and the first bank of that quorum that knows the revocation ends the admission.
