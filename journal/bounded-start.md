# A start that does not read the whole history

The background check and the gate below lost rounds, and [were replaced](bugs/replica-serves-before-its-archive.md) by a full check before a replica serves. The checkpoints remain.

**Problem.** A year of continuous rounds is 730,000 records and 1.5 TB of deltas. Each start parsed every record and hashed every blob, about two
hours. Afterwards the maintenance compared all digests once a second, which blocked the event loop for 0.35 s.

| option | verdict |
| --- | --- |
| Committed checkpoint entries, log segments and a first index above 0 | Not built. It is the only way for an empty replica to serve before it has all records. But the audit, the exports and the divergence rules all read one log from index 0, and each would need a second path. The unused `first_index` was deleted. |
| A local cache of summaries, and a check in the background | Chosen. The log, the blobs and the protocol are unchanged, and losing the cache costs one slow start. |
| Verify only the unfinished runs before serving | Rejected: it would weaken the fault model for every small deployment. |
| Also verify the latest 1,024 entries, about 2 GB | Chosen. Until a deployment has more rounds than that, nothing changes. |

A finished run needs no checkpoint of its state: its deltas simply leave what a start must have. The archive is therefore a rule, not a directory.

**Safety.** A checkpoint is used only if the log has its last record, whose digest covers all earlier ones. Every read still verifies its record. A
damaged old line is overwritten in place from a peer, since its offset, size and digest are known. The price is in the fault model: disks may be
lost in turn only while each replica is *complete*, not merely serving. The `archive` schedules damage every blob and one record of each disk in
turn, and catch a check that omits either. They first showed that the count of missing blobs was up to a second old, so that a replica could
look complete when it was not; it is now computed on request.

**Replaced disks.** An operator's natural signal is that all replicas serve. With it, three replacements in a row lost the archive, which takes hours to fetch.

| option | verdict |
| --- | --- |
| Serve only when complete | An empty replica would take hours instead of a minute, also when nothing is at risk. |
| Wait whenever fewer than a majority are known to have the archive | A replica that has lagged could then stop all commits while a third is down. |
| Wait only if all peers answer | One of them may itself wait at the gate, and commits then stopped in a test. |
| Wait only while a majority serves without this replica | 4 of 100 schedules failed, because the wiped leader's peers were starting a generation at that moment. |
| The same, and for up to 8 s while such peers are starting | Chosen. After replacements in turn, a majority has every blob whenever all serve. |

The `replaced-disks` schedules found two gaps in my first version: a serving replica that had skipped a few rounds called its archive present, and runs that ended
during the wait were not in the list. A later one of 100 showed that a peer which lags does not know what it lacks. Those seeds pass now.
An `archive` schedule then showed that a peer which was still joining reported no missing blob, so two old disks both served. A replica now counts as lacking blobs until it has searched.

**Corrupted disks.** Files that exist but are corrupt passed that gate, so corrupting each disk in turn lost the archive.

| option | verdict |
| --- | --- |
| Every unverified archive counts as lacking | Rejected. It closes the gap, but the second replica of each rolling restart would stay out for hours. |
| Compare each file's size and time with a stored list | Rejected. It costs seconds at each start, and misses flipped bits. |
| Verify 64 evenly spaced blobs, and count the archive as lacking after any corrupt file | Chosen. An intact disk reads 128 MB more. The `corrupted-archives` schedules fail without the second half. |

Three of the first 32 such schedules failed: one late answer made a peer count as down, and the replica served at once. An unreachable peer now gets the same 8 s as a starting one.

Damage that the sample, the latest 1,024 entries and the background check have all missed so far still passes.

**Results.** `python -m benchmarks.replication history`: three replicas on four cores of a busy machine, runs of 151 rounds, records of about 600 bytes
and blobs of a few bytes. Times include Python's start.

| | 20,000 rounds | 730,000 rounds | goal |
| --- | --- | --- | --- |
| Start of all without checkpoints | 2.7 s | 17.6 s | |
| Restart of one to serving: median, worst of 3 | 1.3, 1.4 s | 7.0, 7.5 s | 10 s |
| Empty disk to serving, with pages of 128 records | 6.2 s | 84 s | |
| The same with pages of 2 MiB, at a lower load | | 42 s | 60 s |
| Commit during the background check: median, worst of 200 | 14, 31 ms | 14, 286 ms | |
| Memory of a replica | 92 MB | 630 MB | |

At eaf77ea5, on five cores of a machine with a load of about 35, an empty disk served after 34 s. Restarts took 11.0, 15.8, 8.9 and 15.4 s, and alternately with f6df7e14 10.6, 16.6, 15.6 and 17.0 s.
Both used 9 to 11 CPU seconds, so the archive's sample is not why they miss the goal there. On two cores at a load of 120, a restart took 26 s and an empty disk 86 s.

**Misses.** A real masked record has 12 kB with 6 banks, so a year's log has 9 GB or more. By extrapolation, an empty replica then needs several
minutes. The restart does not depend on that size, but it also hashes up to 2 GB of real blobs, which these figures lack. A finished run still costs
0.75 kB of memory for each round. The event loop stalled four times in 200 commits, for up to 0.25 s; I did not find why. One run that never ends keeps
its whole chain in what a start verifies.
