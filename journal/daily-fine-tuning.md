# Daily retraining of a large consortium

## Problem

A day adds 1% to 3% to a large consortium's fraud labels, so its usual warm start is [frozen](warm-start-restarts.md). Nobody had run that with masking at real size.

- It learned no new numeric pattern, by design, until a restart.
- With `full` and the ordinary network, recall at three new fraudulent merchants was **1%**.
- The restart came every two to five days, and took longer than a cold start. With cohorts of 60, it is decided only after 37 rounds, when 80% of 600 banks have reported.

## Method

Every fifth bank of `real-typical-100` (120 banks, about 3 million fraud labels), cohorts of 12, masked uploads, `full`, no trees and no further cycle. A bank thus has as many turns as
with 600 banks and cohorts of 60, and a step is noisier. AP is the expected average precision of ten banks on the original distribution. Each figure is one run, and equal runs differ by about 0.001.

The second day adds to each bank 30 frauds at three new merchants, and 2% more frauds with a narrow range of age, hour and amount. Recall is at 1% false positives. The test rows
lack both patterns, so a model that learns them must lose some AP there.

## New merchants

Thirty frauds are a thousandth of a bank's, so a round draws about five for each merchant. That is barely significant, and a frozen run had only the steps on significant gradients. A new
merchant's row is also last in the vocabulary, and was uploaded in three of the 60 rounds.

| Ordinary network | Recall |
| --- | --- |
| Catch-up steps only | 1% |
| And rows that take one become frequent | 17%. They also displaced the embedding's frequent rows, and three rounds overflowed. |
| **Ordinary steps on the effects too; the 512 highest new effects are frequent** | 99.9% |

The run still delivers only changes of 2.5 or more. Of 8,988 effects that had risen by 0.1, those were the three merchants. The last row's two changes were not measured apart.

## Fine-tuning

Freezing protects a small consortium, which reads all its rows in every round. A large one reads about half of them in a frozen run, and [its network is limited by its steps](large-consortia.md).
From 30,000 fraud labels on, the dense matrices therefore train on. The other tables stay the parent's, since earlier chains had lost their AP through the tables. The comparison must find the
new network, or its mean with the parent, significantly better. Both candidates have the new merchants.

| Large network | Rounds | CPU, s | AP | Merchants | Numeric pattern |
| --- | --- | --- | --- | --- | --- |
| Cold start, the parent | 103 | 655 | 0.215 | 1% | 22% |
| Fine-tuned on the second day | 44 | 221 | 0.213 | 100% | 88% |

The parent is scored with heads that are fitted on the second day. The ordinary network went from 22% to 89%, and from an AP of 0.198 to 0.200 after a short parent. CPU times include indexing and scoring, on a loaded machine.

As a worst case, I forced fine-tuning on six small banks of `irregular` (seeds 100 to 102), five times on unchanged tables, before the effects took ordinary steps. The comparison kept the parent all 15 times.

## Fewer restarts

| Large network | AP |
| --- | --- |
| Cold start on 70% of the rows | 0.2139 |
| That, fine-tuned on all rows | 0.2160 |
| Then twice more on the same rows; the comparison kept the parent | 0.2155, 0.2158 |
| Cold start on all rows | 0.2160 |

So the share of new rows that restarts a run now rises to 15% at 2 million fraud labels: tables that have grown by 40%, or have a seventh replaced.

## Other sizes

Recall with `small` and masked uploads, on `typical` banks of the default size, one run each:

| Banks, head | Restarted | Frozen |
| --- | --- | --- |
| 20, private | 100% | 100% |
| 20, shared | 100% | 100% |
| 60, private | 100% | 100% |
| 60, shared | 100% | 100% |

The frozen run of 60 banks changed three effects, and yet lost 3% of its AP on rows without the new merchants. Its 57,798 category values share 16,384 rows, so each new merchant
took a few others with it. Giving it a row of its own needs a stored map from values to rows. `full` has a million rows.

## Not done

- No run had 600 banks, drifting data or a long chain of days. Between restarts, the effects of known merchants do not follow a drift.
- The day of a restart still takes a cold start and up to 40 more rounds.
- A first attempt at a numeric pattern gave it only chargeback labels and no trusted rows. The noise model rightly took it for false labels.
