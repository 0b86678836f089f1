# Recovering from wiped and rolled-back disks

## Problem

Raft assumes that a disk never forgets. Ours can: an operator restores a backup or replaces a drive. In earlier
trials with plain etcd 3.4, members A and B acknowledged 30 writes, B went back to a copy from write 10, and B and C
started without A. They lost 20 acknowledged writes in 12 of 12 runs, and reused the revisions.

So a start needs a gate, and the gate needs a *watermark* that a majority fsyncs before each acknowledgement. The
open question was what to do once the gate knows which replica has the newest data.

## Options

**1. Restart the newest member and one more from their etcd directories.** In those trials this recovered 15 of 18 times and
stalled 3 times, because the second member was empty or had a removed id. The third member needs a different
procedure, since it may hold entries that the pair has overwritten. The shortcut for that, a leadership transfer
before it rejoins, relies on undocumented behaviour. That is three procedures, and a search for a pair that works.
Not built.

**2. Restart only the newest member with `--force-new-cluster`, and let the others join it.** One procedure, so
I tried it first: 3 members, 30 acknowledged writes, `kill -9` of all, then the flag on each directory in turn.

| kill | directories that came back with all 30 writes |
| --- | --- |
| right after the last acknowledgement | 1 of 9; the other 8 had 29 |
| 0.5 s later | 9 of 9 |

My explanation: the flag drops the entries above the stored commit index, and etcd does not flush that index by
itself. A test that pauses before it kills would never see the loss.

**3. Fsync the data with the watermark, and never reuse an etcd directory (chosen).** The watermark already costs
an fsync on a majority for each write. Putting the changed keys into the same SQLite transaction adds no fsync.
Then:

- Every member starts empty and under a new id. Raft's assumption holds again, because no member ever returns.
- A first start, a power loss and an override are the same procedure: one replica fills a new cluster from its
  mirror. A restart, a wipe, a rollback and a new machine are the other: join as a learner. Nothing has to detect a rollback.
- Only documented etcd operations are used.

The cost is that starting a generation is our own protocol. It is the first phase of Paxos, with a larger quorum:
one more replica for each that has restarted. It is a pure function of about 100 lines. A test enumerates, for 3
and 5 replicas, who acknowledged, who restarted, who lost data and who is reachable.

etcd now keeps only the latest commit record, and `commits.jsonl` has the history. With all records in etcd, each
start would copy the whole history.

## What went wrong on the way

- **A mirror could be ahead of its blobs.** The third replica stored each commit record at once and fetched the state
  later. Within the fault model that is safe, but the test of the override hung: the only surviving mirror named
  a state that no survivor had. The mirror now waits for the blobs, so each state directory is a complete backup.
- **A backup of another run could win.** Found by reading: its generation number may be higher. Reports now carry
  the digest of round 0.
- **The supervisor swallowed SIGTERM.** A member's teardown raised an error, and the task group raised that in
  place of the cancellation, so the retry loop started a new member.
- **`process.kill()` raced with asyncio's child watcher** when etcd had just died. The 5-replica stress run found it
  through the warning on stderr.

## Limits of etcd that the first release hit

Each of the first three was reproduced on that release, and has a test with a real member.

| Defect | Cause | Change |
| --- | --- | --- |
| With 9 MB of ledger in 600 keys, a replica never served again after a restart. | Pages had 1,000 keys, and the gateway of 3.4.16 refuses a response over 4 MiB from its own server. | A page is halved until it fits. A write is limited to 3 MiB, so one key always does. |
| A revision that the watch skipped was silently missing from the mirror. | Only the last revision of a batch was read. | Revisions must be consecutive. A gap reloads the mirror. |
| A stand-in for etcd 3.7 refused `--experimental-peer-skip-client-san-verification`. | 3.6 renamed the flag. | The name follows the version. No real 3.7 was available. |
| A failing start looped forever. | Only an exit of etcd counted as a failed start. | Any five failed seeds in a row end the process with the cause. |
| The installed package was whatever the solver chose. | | One file with a pinned SHA-256, and no solver. |

The watch has the same size limit when it catches up. Its error arrives as a last message without a line feed, which my
first fix therefore never parsed. Filling a new generation costs 0.092 s for each MB with one request at a time, and
0.048 s with three; reading it back costs 0.015 s.

## The price in availability

If one of three replicas is down and a second machine reboots (`restart-witness.md` covers a restart of the process alone), commits stop, even if its disk is intact: from inside,
that looks exactly like the failure above. `--force-recovery` is the way out, and it is off by default because in
that failure it loses rounds. To check that the larger quorum is what saves the data, I reduced it to a plain
majority and ran that failure with real processes: the new leader continued from round 0 of 11, and the checker
reported it.
