# A bank catches up at each start

## Problem

A bank's three guarantees rested on its own disk: the highest round, the meter and the pending payload. With that disk wiped
or rolled back, release 8a9433c broke each. `tests/client/test_lost_disk.py` shows it with real processes: there a wiped bank
took an assignment from an aggregator that had missed later rounds, counted 8 kB after sending over 31 kB, and had two
payloads accepted for one round.

## Options

| option | verdict |
| --- | --- |
| Catch up only when the disk is empty | A rolled-back disk looks like a current one. |
| Ask the aggregator | A cut-off aggregator is the very source of the old round. |
| Ask the leader, which answers from memory | A deposed leader may not know it yet. |
| The leader answers after a fenced write that began after the request | Chosen. Requests share writes. |
| For the payload: tie each grant to a random id of the bank's process | Designed and dropped. It needs the id in grants, reports and the ledger, and a second rule in selection. |
| For the payload: withhold the catch-up while one may exist | Chosen. One condition in `BankSession.accept_bank_state`, and the bank needs no state for sitting out. |

The ledger's charges and the meter's own are two counts of the same bytes, and each can miss some. Adding them would halve the
budget after every ordinary restart. Charging the difference at the present time would keep old bytes for a whole further window.
`SlidingWindow.merge_charges` keeps the greater count at every future time instead.

## What it gains besides

Since an old disk is safe, nothing has to be synced before a bank acts. A round had up to four atomic file replacements on its
critical path (outcome, assignment, payload, meter), each with two fsyncs. Now the payload and the meter are written to the page
cache before the upload and synced by a thread. A kill loses nothing. A power loss within that sync can lose one step of the
private state, which training recomputes.

## Limits

- A wiped bank must connect before it can learn its usage. The meter leaves 0.5% of the budget plus 12 kB for that, and a
  connection costs about 2 kB. I considered a hard cap on the bytes before the catch-up; a bank that starts long before the
  servers, behind a proxy, would use it up and then wait for an hour.
- A bank that restarts while the aggregator with its grant is unreachable sits out the round, even with an intact disk. If the
  quorum needs it, the round waits for that aggregator or for the grant to become stale. Trusting a pending payload on disk
  would shorten this, but a wipe followed by a rollback defeats it.
- If that aggregator has restarted, what it accepted is gone, and the bank may send another payload. Refusing this too would
  stall every resumed run for three timeouts.

## Mistakes

The first version sent a recovered outcome twice, in the catch-up and again after it. The simulation found it. My first test
of the older round passed on the release: the paused bank resumed and used up the grant that the test needed.
