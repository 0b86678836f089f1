# A commit in one round trip

## Problem

The first release needed five sequential round trips between coordinators for a round: one to store the blobs, and two each for the
commit record and the next grants (Raft, then the followers' mirrors). At 30 ms that is 150 ms of a half-second round. The floor is one
round trip, the transfer and one fsync: about 46 ms for 1.5 MB at 1 Gbit/s.

## Options

Round trips are counted in the design. Only the chosen option was built.

| Option | Round trips | What it adds |
| --- | --- | --- |
| Grants in the commit's transaction | 3 | Nothing |
| And blobs beside the etcd write | 2 | etcd can hold a record whose blobs exist nowhere |
| Or the whole write on a majority first, then etcd | 2 | Recovery must adopt a write that no mirror has |
| Both at once (chosen) | 1 | Both cases |
| Deltas as values in etcd | 2 | Megabytes through the JSON gateway, measured at 62 ms for each MB |
| etcd's own fsync as the acknowledgement | 1 | Its files cannot be trusted after a rollback (`recovery-gate.md`) |

## Why staging is safe

A replica stages a write only directly after its mirror's revision, and only if the mirror has the token that the write expects. A token
has one successor, so all writes staged at a revision are the same. Disks are then ordered by watermark, and then by having a staged write.

- **An acknowledged write survives.** A majority has it staged or mirrored, so the newest disk of a recovery quorum has it.
- **Adopting a write that etcd rejected harms nobody.** It lost to a claim. Had that claim been acknowledged, a majority would be at a later revision.
- **A record without blobs** was never acknowledged. The followers cannot mirror it, report `blocked`, and start a generation without it. An
  abort within the generation would be faster, but would need a second kind of promise. To make the case rare, the etcd write waits until
  the bytes have had time to leave, which costs nothing: no acknowledgement could come sooner.

**The hole in my first design.** A follower stages and acknowledges a write, is rolled back, and rejoins before etcd has accepted that write. It then
counts as caught up, and its old acknowledgement still counts. So a joining replica first writes a barrier to etcd, and staged acknowledgements count only
if the write gets exactly the next revision. Otherwise the leader waits for the mirrors, as before.

**Readers of files.** A round is in the log before its blobs have files. Export and audit at first would have missed it, and now read `staged.bin` too.

## One fsync

Blobs as files cost two fsyncs each, and the mirror and the log one more each. The staged write is instead one checksummed file, overwritten in
place with `fdatasync`. All the others follow off the round's path. The price is that each delta is written twice.

## Snapshots

The leader could send snapshots and name them in records. That doubles the traffic and competes with commits. As every delta is kept for export
anyway, a snapshot is only a local cache: a torn one is ignored, and no protocol is needed. The price is that a new disk must fetch every delta before it serves.

A restart at first verified only the latest round's blobs. Corrupting each disk in turn, with all replicas serving in between, then destroyed every copy
of the chain before the scrubber reached it. A starting replica now verifies all its files, beside the gate and the start of etcd.

## Result

On separate machines with the reference network and 600 banks, from the merge to a majority:

| Version | Bytes of state | Median |
| --- | --- | --- |
| First release, without its separate write of the grants | 45 MB | 0.71 s |
| Staged write alone | 45 MB | 0.59 s |
| With deltas | 1.4 MB | 0.057 s (p99 0.065 s) |
