# A replica served before it had the archive

**Found by.** An independent tester (a model), from the project's own records. Two cases were expected failures.

**Symptom.** Past 1,024 rounds, a new or damaged disk was shown in service without the old rounds. Old rounds were lost if the same file was corrupted on each
disk in turn, or if a third replica was out for over 8 s while a second new disk was fetching. The fault model had been narrowed to allow that. A blob that
no replica had was shown as `fetching` for good, and if a paused or cancelled run built on it, no replica ever served again.

**Cause.** A start verified the latest 1,024 entries and a sample of 64 blobs. A gate with four special cases guessed from the peers' reports whether the rest could wait.

**Fix.** The gate, the sample and the report's `lacks_blobs` are deleted. A start reads every blob and record before it starts a member, and fetches every missing one before it
serves, also under the override. A committed blob that all replicas say they lack is lost: it is reported, reads of it raise `DataLostError`, and no catch-up waits for it.

**Second check.** Another tester (a model) still lost rounds. A replica with corrupted blobs and a matching witness counted itself in the quorum that lacked them, and served while their only other holder was
paused. I had seen that case and taken its window for too short. A witness now does not count for a required or corrupt file. So that a lost blob does not then block each restart while a replica is down, a replica
also accepts a peer's finding that all lack it.

**Rejected.** Skipping files whose size and time are unchanged, or skipping the check under a confirmed witness. Both miss bits that flip while the replica is stopped.

**Cost.** `python -m benchmarks.replication history --rounds 20000`: three replicas on two cores that other tests shared, blobs of a few bytes.

| | Before (one run) | After (two runs) |
| --- | --- | --- |
| Restart to serving, median of 3 | 1.9 s | 3.1 and 5.4 s |
| Empty disk to serving | 4.8 s | 56 and 56 s |

That is 0.1 to 0.2 ms for each blob at a restart and 2.6 ms at an empty disk, plus the bytes. By extrapolation, a year of daily runs (110 GB) takes two minutes to verify at 1 GB/s and 15 minutes to fetch at
1 Gbit/s, and a year of continuous rounds 14 times that. The other replicas commit meanwhile; after a restart of all, nothing commits for the time of the verification.

**After an upgrade.** A later tester deleted states of 8324d74's older runs on one disk while another replica lagged. They counted as possibly expired, so the
damaged replica served without them, and replacing the third disk lost 184 of 200. My first fix demanded the full answers only without `finished_runs`. That left the hole open with the setting and for large
checkpoint states, and made every start wait for all three replicas once the setting was removed. A disk cannot tell a state that it has lost from one that an earlier setting deleted, so every
retained state now needs the same answers. Each replica stores the blobs that all have said they lack (`absent-blobs.json`), and does not wait for those again.
The cost: the first start after such an upgrade, or after `[retention]` was raised over deleted states, needs all three replicas, or the override.

**What remains.** A replica's etcd member votes on the order of writes while the replica fetches. It stores nothing durably, and only a serving replica's fsync counts towards a majority.

**Tests.** `tests/simulation/test_archive.py`, and the schedules `replaced-disks` and `corrupted-archives`, which now run without any background repair.
