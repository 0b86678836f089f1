# Thirty simulated days

    python -m benchmarks.thirty_days [--seed 1] [--day-seconds 40]

## Problem

The service promises a validated model every day with no action at a bank, and never a worse one than a cold start. The tests of single runs cannot show
what accumulates: evidence that is lost with replaced disks, or a chain of warm starts that falls behind.

## Method

Three coordinators, two aggregators and 8 or 9 following banks are real processes with default training. Each day replaces every bank's tables, and retrains
with `--parent current`. A row of day d has the generator's drift with probability d / 30. Chargebacks and customer reports arrive up to 20 days late. Two
banks join and two are revoked. About every 6 s a process is killed or paused, a coordinator is wiped, or all servers are killed. The budget's hour lasts 5 s.

AP is the banks' mean, from their own `current` exports, on rows with the whole drift. On day 30 a cold run trains on the same tables. Then the running service is audited.

| driver of the days | verdict |
| --- | --- |
| One `run submit` a day | The default, and that of the short test. It takes only as long as the runs, and asserts no speed. |
| A schedule | `--day-seconds`. Only this can miss a day by being late. |

## Results

| commit | seed | days driven by | faults | missed days | audit | AP on day 30 | cold start |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a94d5cd | 0 | submissions | 137 | 0 | 3 | 0.0865 | 0.0958 |
| dfa0c8a | 1 | a schedule of 40 s | 142 | 0 | 0 | 0.0339 | 0.0386 |
| c7edceb | 0 | submissions | 84 | 0 | 0 | 0.0928 | 0.0946 |
| 04fbcec8 | 0 | submissions | 101 | 0 | 0 | 0.0901 | 0.0959 |

The first audit lacked evidence: only the coordinators' event logs had the number of banks from which the quorum followed, and all three disks had been
replaced. Commit records now have it.

In both early runs, many days delivered their parent, and the chain ended 10 to 12% below a cold start. cac14a2 changed when a small consortium trains again.
After it, one run ended 2% below, and the latest 6%. Its days 26 to 30 had 0.0895 to 0.0933, all below the cold start. **So the goal of never being worse than a cold start is still missed**, and the benchmark exits with 1.

### The last days in the simulator

Eight of these banks without faults, with masked uploads, trees and 1,000 test frauds each: a cold start on day 0, warm starts on days 27 to 30, and two cold starts on day 30.
A small consortium restarts on most days, so the omitted ones matter little.

| Seed | Day 30 | Cold starts | Against their mean |
| --- | --- | --- | --- |
| 101, while the [test of the gain](tree-gain-test.md) could discard the trees | 0.1417 | 0.1481, 0.1453 | -3.4% |
| 101, at 2a62d6a1 like the next rows | 0.1471 | 0.1481, 0.1521 | -2.0% |
| 0 | 0.0829 | 0.0829, 0.0834 | -0.3% |
| 1 | 0.0379 | 0.0373, 0.0400 | -1.9% |
| 2 | 0.1303 | 0.1319, 0.1301 | -0.5% |

The remaining difference is smaller than that between the two cold starts, but has the same sign on every seed. I did not find its cause. It is not the catch-up steps on new values: without them,
two restarts of 20 banks were 0.3% and 0.9% lower. A restart is nearly a cold start, so it can only equal one on average. To beat one reliably, it would have to keep the parent as a second member.

With revision 6, on seeds 100, 102, 103 and 104, two warm starts on day 30 (after days 0 and 29) were -0.3%, +0.8%, -0.3% and -0.6% from the mean of two cold starts. The cold starts of one seed differed by 1% to 3%.
So without faults the chain is within 2% of a cold start. The 6% above compares one pair of runs on 300 test frauds a bank. Whether faults add to it was not measured again.

The banks have 2,000 to 80,000 rows at first, and an evaluation can rest on about 50 frauds, so single runs scatter. [daily-fine-tuning.md](daily-fine-tuning.md)
has the retraining of a large consortium.
