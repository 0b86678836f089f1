# Several runs at one leader

## Problem

Four runs must proceed at once under one budget for each bank. With 600 banks they rarely need the same bank. With 10 they always do, and a bank
computes one update at a time. Without a rule, the run with the smallest quorum takes the first banks that are free, and the one with the
smallest upload takes each byte as it leaves the window.

## A bank's time

Only the chosen option was built. The others were rejected by reasoning.

| option | verdict |
| --- | --- |
| One run's round at a time | Leaves 540 of 600 banks idle, and a run that lacks banks needs a timeout before the others go on. |
| A grant of each run, queued at the aggregator | No gap between two runs' work. But every deadline would include other runs' work, and a bank's bytes would be reserved four times. |
| One grant for a bank; a run starts once its quorum is free | A round gets only the fastest 60% of a small consortium, and a run with a larger quorum can starve. |
| One grant for a bank; runs wait in order for a whole cohort | Chosen. |

A waiting run claims its candidates against later ones. Each wait is bounded by measured times, so a run whose banks hang or are missing holds no claim.

Ordering by the least service so far was rejected: three new runs would stop an old one until they had caught up with it.

## A bank's bytes

| option | verdict |
| --- | --- |
| First come | A fast run spends the window, and the others wait for up to an hour. |
| A run that waits for budget claims it against runs that have used more | Acts only once the window is spent, and needs a rule for claims that can never be met. |
| A fixed share of 1/4 | A run that is alone could not use its budget. |
| Leave each other run the unused part of an equal share | Chosen. It follows from the ledger alone, so a new leader agrees. |

Only runs with a quorum of candidates are owed anything, and only at the banks that have enrolled in them. The cost: a run that is slow for another
reason keeps its share unused while a fast one waits. A run that starts when the window is already spent waits for it like any other.

## A run without banks

Two rules for a stalled round let such a run harm the others, which a review of the finished code found. It ended every suspension of a slow aggregator after 5 s. And it had
each closed grant recorded at once, in case that freed budget, which doubled the writes (101 against 51 in a scripted run). The first rule now needs a stall that began
after the suspension, and the second a round that lacks only budget.

A run whose sums always failed suspended each aggregator in turn and then made the leader resign, every 8 s. It now retries alone for as long as another run gets its sums. The cost: if the
leader really cannot pull, a run with pulled sums waits until the runs with pushed sums pause or end.

## What a pause must keep

Ledger entries are deleted after their grants' lifetime plus a window, and the attempt was read from a run's last entry. A long pause would reset it,
and so make stale payloads fresh. Keeping that entry would reopen its grants at each replay, because the statements that closed them are gone. Instead,
each entry repeats the few rounds that have an abort or a rejection.

An aggregator discards a run that the directives lack. Its table of candidates then starts again at version 0, while a delayed report may still
describe the old one. Each table therefore has an instance number.

Ledger time stood still without an open round. After a day without a run, a new leader would have found yesterday's charges still in the window. An idle leader now
writes 60 entries in a window, until all charges have expired.

## Results

`python -m benchmarks.round_simulation --case healthy --case groups --case four_runs`, also with `--banks 10`. The figures are the first run's, in virtual
seconds on the reference network, and the worst of three seeds. Ten banks share two cores; the servers' CPU time is not modelled.

| banks | runs | round, p50 | p99 | banks a round |
| --- | --- | --- | --- | --- |
| 600 | 1 | 0.44 | 0.55 | 59.4 |
| 600 | 4 | 0.60 | 0.76 | 61.6 |
| 10 | 1 | 0.91 | 1.01 | 9.8 |
| 10 | 4 | 3.54 | 3.75 | 9.6 |

With 600 banks, four runs commit 2.9 times the rounds of one. I did not separate the shared cores from the shared write. With 10 banks they take equal turns with nearly whole cohorts, and lose
nothing in total. The rules were not timed one by one; `tests/protocol/test_concurrent_runs.py` has a case for each.
