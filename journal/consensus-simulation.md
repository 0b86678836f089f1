# Simulating the real replication code

## Problem

The protocol simulation used an ideal store. The gate, generations, mirror and elections met only a few hundred faults, in real processes.

## Options

**One state machine with events in and actions out.** Joining a cluster is a dozen requests with retries, which would become as many states, and the
shell that runs the actions would stay untested. Not built.

**Coroutines behind ports, on an event loop in virtual time (chosen).** The rules are pure functions (`gate.py`, `election.py`, `mirror_state.py`,
`record_index.py`). The coroutines around them import no file, socket or clock, which `lint-imports` checks. The storage code runs too, on files in
memory, so a torn write is a real file. Only HTTP, the etcd client and the member's process are replaced. A schedule takes 0.23 s of one core.

asyncio keeps tasks in sets, so exact replay needed tasks that hash by their number.

## What it found

In 3 of the first 2,000 schedules no replica started a generation. New round-trip times had changed the gate's tie-break, and nothing woke
the stalled replica that had become the seed. No test with real processes had shown that.

The protocol simulation, which runs on the same replicas, found a second stall. A replica with an outdated report joined a cluster that was still
being seeded, got its vote and left, so the seed had no quorum for 30 s. A learner now checks the cluster's generation before its promotion.

## Planted bugs

The tests plant 15 bugs in the store, mirror, commit, join, gate, witness, generations and elections. Each is caught within 100 schedules. Two
survived 150 schedules at first: a join without the barrier, and a witness without confirmation. They need four or five faults in order, and
were caught once the scripted faults gave each step time to finish. Random single faults alone would hardly reach them. A claim that
ignores the epoch was caught only by chance, until a fault made leaders resign while the watches lag.

One more is not caught: staging without the check of the token. A deposed leader resigns as soon as its mirror shows the new epoch, so it never sends
such a write. A unit test covers that check.

## The campaign on the final core

`replication/` is the same at 5a9ea866 and eaf77ea5. With `--first-seed 200000`, the first 3,000 schedules to end had no violation at the former. With `--first-seed 300000 --schedules 8000`, none had at the
latter: 165,194 commits, 15,480 generations, 3,216 wipes, 2,889 rollbacks, and 990 seals that a new leader completed. 10,000 schedules need about 10,100 CPU seconds.

The profile is flat: no function has over 6% by itself, and garbage collection has 5%. I left the simulation as slow as it is.

About 6,500 schedules on earlier commits found one bug and two false alarms, and `benchmarks.cut_links` a third.

| report | verdict |
| --- | --- |
| One disk had an archived blob (`corrupted-archives`, three seeds) | A bug: [one late answer opened the archive gate](bounded-start.md). |
| One replica had a finished run (`archive`, seed 100047) | Every blob was on a majority, but not on the same one. The check is now for each blob. |
| No replica had a finished run (`restored-streams`, seed 100044) | The script had backed up a follower that was still fetching. It now waits. |
| Two sums of one round (`cut_links`, seed 22) | The first was a cut-off leader's precomputation, which never left its process. Only returned sums count now. |

## Schedules before the release of 0.2.0

The manual had these figures at f6df7e14. They were measured on earlier code.

At commit `8324d74`, 10,000 schedules with seeds from 60,000 had no violation: 177,060 commits, 19,650
generations, 3,383 wipes, 3,415 rollbacks, and 1,011 seals that a new leader completed. With seals outside etcd and the shorter leader timeout, 2,500 had none, 500 of them on the
present core. `replaced-disks` has not had a full run since [its last fix](bounded-start.md).

| `--script` | Schedules | Content |
|---|---|---|
| `mixed` | 7,000 | Overlapping crashes, pauses, partitions, torn writes and lost disks |
| `whole-states` | 400 | The same with whole-state commits and batched watch events |
| `watch-gaps`, `lost-staged-write` | 100 each | One rare fault, repeated |
| `abandoned-history` | 300 | Directories that return after a new run, a restore or an override |
| `permanent-link-fault` | 100 | One link that stays cut or slow, and one restart |
| `streams` | 1,250 | The mixed faults, with two masked runs at a time that end and begin. Only one sum of a round may be released. |
| `restored-streams` | 150 | Those runs across restores and overrides |
| `archive` | 300 | Those runs with checkpoints, while each disk in turn is damaged or wiped |
| `replaced-disks` | | Those runs, while each disk in turn is wiped as soon as all replicas serve |
| `expiry` | 200 | Those runs with `retention.finished_runs` |
| `down-and-reboot` | 100 | Those runs on five replicas, of which one is down while the others lose power in turn |
