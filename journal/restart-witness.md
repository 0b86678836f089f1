# Restarting a replica while another is down

## Problem

A restarted replica cannot tell its own disk from a restored backup, so the gate asks one more replica for each restart. With
one of three down, a crash or an upgrade of a second stopped the run until the first returned, although nothing was lost.

## Options

| Option | Verdict |
| --- | --- |
| A marker of a clean shutdown in the state directory | A backup has the marker too. |
| The peers remember what the replica acknowledged | Only the leader knows, and it may be the one that is down. |
| A file elsewhere on disk, with the boot id | A restore of the whole file system takes it back too. |
| A file in `/dev/shm` (chosen) | No restore of a disk reaches it, and a reboot only makes the gate cautious again. One `pwrite`, no fsync. |

## Why it is safe

The file is written after each fsync of a promise, a staged write or a mirrored revision, and before any peer can learn of it.
A disk at or beyond that position has therefore lost no acknowledgement of that process. A process blanks the file when it opens
it, and writes to it only if the check passed or once it has caught up. Damage to the log or to blobs is not witnessed, but it
makes a replica wait for a copy; it cannot make an older history win.

**The file alone is not enough.** The replica moves to another machine and acknowledges writes there. Then the first machine returns
without a reboot. Its disk matches its witness, and both are old. Before the witness, that was an ordinary rollback and safe.

So each process has a random id, and the witness names its predecessors. A process may start a member only after its recovery quorum
has seen its id. A witness counts only if enough peers for a majority last saw one of those predecessors. The process on the other machine had no
witness, so a majority of the others saw it, and the two sets overlap.

With five replicas two witnesses may be outdated, and confirm each other. The first confirmation by a merely witnessed peer
is therefore not counted there. After a restart of all processes, two of three replicas suffice, and four of five.

## Evidence

The simulation has both faults. It finds a lost write when the comparison with the disk is removed, and when the confirmation is
removed. A test with real processes kills one replica for good and restarts the others, one and then both.

## What remains

After a reboot the stop remains. The restarted replica's etcd member is gone, so the survivor has no Raft quorum, and the pair
starts a new generation once the survivor has been without a Raft leader for 3 s.
