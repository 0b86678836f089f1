# Warm starts that restart or freeze

## Problem

Daily retraining must improve with new data, never end below a cold start, and learn new fraudulent merchants. It did none of that reliably.

- On tables that had grown severalfold, a warm start ended 5-10% below a cold start. A network keeps the noise that it has fitted.
- On unchanged tables, training on overfits, because a cold start depends on stopping early.
- A run guessed which case it was in from the first gradient, and took new rows for fitted ones
  ([repeated-warm-starts-overfit.md](bugs/repeated-warm-starts-overfit.md)).
- With 30 frauds a bank at three new merchants, recall at 1% false positives was 1% to 18%, restart or not.

Figures are the mean average precision (AP) of eight generated banks with 200 test frauds each, in the simulator, from one run each. Seeds from 100
are tuning seeds. Two cold starts on the same tables differ by up to 2% with plain uploads, and by under 1% with masked ones.

## Knowing what is new

| Option | Outcome |
| --- | --- |
| The census's count of fraud labels | Rejected on paper. Its secret factors change with the trusted table, and a sliding window keeps the count. |
| A digest of each table | Rejected on paper. It cannot tell one new day from a new year. |
| Always restart, and average with the parent | From the same initial values, half of each gave -1.8% to +0.8% on unchanged tables (five consortia), so averaging gains nothing. It also makes every day cost a cold start. |
| **A linear sketch of the fraud labels** | Chosen. It needs no state at a bank, and covers growth, sliding windows, revised labels and new banks alike. |

The squared distance between two sums has a relative error of 9% with 256 values, and is 0 for equal tables. An inner product would have an absolute
error instead, too large for a threshold of 4%. With cohorts, the sum grows over the first rounds, so the decision uses a lower bound and is made after
each round. A model keeps the sketch of its last *restart*. Otherwise small daily changes would never add up to one.

## The restart

| Rows of the parent, then of the run | `typical-112` | `irregular-110` |
| --- | --- | --- |
| Cold, on all rows (two runs) | 0.225, 0.228 | 0.203, 0.205 |
| 25%, then restarts at 50%, 75% and 100% | 0.222 | 0.203 |

With masked uploads and the final code, chains over 40%, 70%, 85%, 97% and 100% of the rows ended at 0.1707 against 0.1701 and 0.1715 cold
(`disputed-109`), 0.1362 against 0.1389 and 0.1387 (`irregular-111`), and 0.0276 against 0.0281 and 0.0283 (`irregular-113`).

A restarted model replaces its parent unless that is significantly better. It is a cold start on more rows, and the held-out loss is too noisy to confirm a
gain of 2%. Six new small banks did better by continuing from a parent of eight others, so a restart needs 80% of the parent's banks.

### The tables

A restart first kept the category tables, which hold the parent's noise just as its dense layers do. A consortium with under 30,000 fraud labels now clears them, except for effects
of 2.5 or more. Six banks, a parent on 70% of the rows, no trees, one run each:

| Against a cold start | `irregular-100` | `irregular-101` | `drifting-100` | `drifting-101` | `disputed-100` | `disputed-101` |
| --- | --- | --- | --- | --- | --- | --- |
| Tables kept | +0.7% | -2.3% | -1.5% | +1.4% | +1.1% | -0.4% |
| **Tables cleared** | +3.1% | +0.4% | +0.1% | +1.8% | -0.8% | 0.0% |

## The frozen run

A large consortium's frozen run has since become [fine-tuning](daily-fine-tuning.md).
Each line is a chain of warm starts on the unchanged tables of `irregular-110`, in which one source has false labels at certain merchants.

| What trains | Cold, then each warm start |
| --- | --- |
| Everything, for 40% of the horizon, under the doubled prior | 0.203, 0.199, 0.195, 0.192 |
| Only the tables | 0.203, 0.200, 0.197, 0.195, 0.193 |
| **Only catch-up steps** (masked) | 0.200, 0.200, 0.200, 0.200, 0.200 |

I had expected the comparison to protect the parent. It accepted each of those losses: two models on one trajectory differ so little that a gain of
0.005 nats is significant, and fitting false labels is such a gain. A frozen run takes 17 to 21 rounds, against 35 to 44 for a cold start.

## New merchants

A merchant with only frauds needs an effect of about 10. A table row is a running mean of Newton targets, which grows like a logarithm: it had 5 after 40
rounds. The catch-up step is a Newton step on the part of a gradient beyond two standard deviations.

| Rows that take it | Recall after a restart | AP of `typical-112` | AP of `irregular-110` |
| --- | --- | --- | --- |
| None | 14-18% | 0.231 | 0.200 |
| All | 100% | 0.234 | 0.186 |
| Those above 1.5 | 100% | 0.233 | 0.189 |
| Those above 2.5 | 50-60% | 0.233 | 0.201 |
| Those, and the ones that the parent has near 0 | 100% | 0.235 | 0.191 |
| The same, but after a restart only if the first step moved them (masked) | 100% | 0.231 | 0.194 |

That last rule [often lost the merchants](bugs/restart-forgets-new-merchants.md). **After a restart, new rows now take the step from a quarter of the horizon on.**

A frozen run also reaches 100%, with 0.227 and 0.203 after parents of 0.227 and 0.203. With 100 banks of real size and cohorts of 30, sampling noise
moved 1,364 effects by 1 or more. The evaluation then took half of the change, and recall was 64%. A frozen run now delivers only changes of 2.5 or more, in full:
recall 100%, and AP 0.2266 after 0.2267, in 66 rounds instead of 258. Slow learning is what protects `irregular`: disputed merchants
approach 2 or 3, and a faster step only fits them sooner.

## Drifting data

The thirty-day benchmark ended 10% below a cold start. Its tables grow by 2% to 3% a day, and a bank leaves on day 23. I replayed days 12 to 30 in steps of
three days, with nine banks:

| Rule | Day 30 against a cold start |
| --- | --- |
| New rows must also outweigh absent banks | No restart after the departure, and every continued model was rejected (four seeds, stopped before day 30) |
| Absent banks only count toward the 80% | +1%, -7% and -5% (seeds 0, 100, 101). The last two had last restarted on day 27. |
| **And small consortia restart from 0.4% of new rows** | +1%, -3%, -6%, +1% and 0% (seeds 100, 101, 102, 1, 2; days 12, 24, 27 and 30) |

On seed 102 the restarted model was 3% below the cold one, and the evaluation kept its parent, which was significantly better on the held-out rows. Those
span the whole history, and the test rows only the last day.

## Privacy

The banks of a round that have reported before upload zeros, so a sum can be one bank's sketch. With the category key, a review by a model found a known
transaction among under 100 fraud labels with an AUC of 0.86 to 0.97. Noise would make equal tables differ, and a bank's own key does not survive from one
`simulate` to the next. A bank with under 2,000 labels therefore salts with its least hash. That row changes with the probability of the new share, and then
the whole bank counts as new, which only brings a restart forward.

## Not done

- A large consortium's restart keeps the category tables, because a view changes only 6,000 rows a round. That was not compared with a cold start.
- The sketch reads the cached fraud labels, at most 64,000. At a larger bank, a sliding window changes that sample, which counts as new rows.
