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

The first audit lacked evidence: only the coordinators' event logs had the number of banks from which the quorum followed, and all three disks had been
replaced. Commit records now have it.

In both early runs, many days delivered their parent, and the chain ended 10 to 12% below a cold start. cac14a2 changed when a small consortium trains again.
After it, one run ended 2% below. **So the goal of never being worse than a cold start is still missed**, and the benchmark exits with 1.

The banks have 2,000 to 80,000 rows at first, and an evaluation can rest on about 50 frauds, so single runs scatter. Not measured: that scatter, a consortium
large enough for trees, and the time of a retraining with 600 banks.
