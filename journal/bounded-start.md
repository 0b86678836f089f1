# A start that does not read the whole history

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

**Misses.** A real masked record has 12 kB with 6 banks, so a year's log has 9 GB or more. By extrapolation, an empty replica then needs several
minutes. The restart does not depend on that size, but it also hashes up to 2 GB of real blobs, which these figures lack. A finished run still costs
0.75 kB of memory for each round. The event loop stalled four times in 200 commits, for up to 0.25 s; I did not find why. One run that never ends keeps
its whole chain in what a start verifies.
