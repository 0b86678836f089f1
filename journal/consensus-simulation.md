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
