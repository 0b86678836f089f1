# Storing the state on a majority

This is the path of blobs over 4 MiB. Smaller ones travel with the write (`one-round-trip-commit.md`).

## Problem

A full-size state is up to 100 MB, and it must be on two disks between the last upload and the next download. That
whole path has 1 s. No event loop may block for 50 ms, and a slow third replica may cost neither time nor memory.

Roofline for one copy of 100 MB: a plain write and fsync took 0.10 s on this machine, BLAKE3 about 0.025 s, and TLS
through asyncio about 0.09 s to send and 0.14 s to receive. On separate machines these overlap, so the floor is about
0.15 s. On the two cores that all three replicas share here, the two copies add up to about 0.25 s.

## Changes

`python -m benchmarks.replication commit`: store plus commit of 100 MB, three replicas on two cores, with other jobs
on the same machine and disk. Medians in seconds.

| step | median | longest event loop stall |
| --- | --- | --- |
| stream to both followers at once, in 4 MB batches on threads | 0.72, 0.77 | 0.24 s |
| yield to the event loop after each 256 KiB | 0.79 | 0.04 s |
| send to the fastest majority first | 0.51 | 0.04 s |
| the same, with one follower paused | 0.44 | 0.04 s |

Later, with the machine far busier, in three alternating runs of six commits:

| variant | medians | worst |
| --- | --- | --- |
| as committed | 0.81, 0.76, 0.78 | 8.7 once, not explained; otherwise 1.1 |
| to both followers at once | 1.09, 0.79, 1.08 | 1.3 |
| without starting the writeback after each batch | 1.10, 1.23, 1.11 | 1.5 |

**The stalls were not disk or hashing**, which is where I looked first. aiohttp suspends a sender only when the socket
is full, so a receiver that keeps up lets the sender encrypt all 100 MB in one turn of the loop.

**The fastest majority first.** The hint was that commits were twice as fast with a follower paused. The other
followers get a blob from the leader only if the first have not finished at 250 MB/s. Otherwise they fetch it
from a follower, so the leader sends it once. The cost: when the preferred follower turns slow, one commit waits up
to 0.4 s longer, and then the preference changes. For small blobs the delay is below a round trip, so all get them at once.
A fixed rate proved wrong on slower links, and the delay now follows the previous store time (`fan-in.md`).

**Early writeback.** `posix_fadvise(DONTNEED)` after each batch makes the disk work while the network does.

**Memory.** A late transfer is cancelled when the next round's begins, so it pins one state at most. With a follower
paused, the leader stayed within 2 MB of its first round over ten rounds.

## Deleting blobs without deleting a commit in progress

A stored blob is not yet in any record, so "delete what no record names" would race with the commit. A grace period
would rest on a clock. Instead the leader says which round a blob is for, and a replica keeps the blob until it knows
that round's record. After a restart, it keeps every file until the round after the one that it caught up with.
