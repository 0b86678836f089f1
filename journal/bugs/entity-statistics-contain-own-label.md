# A row's entity statistics contained its own label

**Found by.** Two independent testers (models).

**Symptom.** With trees and frauds that repeat on a card, a threshold from the training table gave new rows a third of the requested alerts. If the trusted rows
were reviewed training rows, it gave 1 alert instead of 150, and `evaluate` reported an average precision of 0.81 for a real 0.20.

**Cause.** Only the noisy rows on which the trees train omitted their own labels. Trusted rows got the sums of all folds, which contained their copies, so the
trees learned to read that. Calibration, thresholds and `evaluate` scored the bank's own rows with the export's sums, which contain every training row.

**Fix.** A hash of a row's features identifies it in any table.

- The trees train on trusted rows without their fold, as on noisy rows. They omit the copy of a row that the other table holds out: with right statistics,
  their average precision on rows that they had fitted was still 0.24, against 0.13 on new ones.
- Every other use of the bank's rows subtracts the row's copies from the sums. An export cannot subtract, because it has only bins, so the block `history_bins`
  has the bins of each training row without itself. `predict`, the scorer and ONNX do not read it.

On three seeds, the two cases now give 0.94 to 1.09 times the requested rate, and 102 to 155 alerts for 150.

**Bursts.** A second tester (a model) gave each compromised card four frauds within an hour. A training row then still read the other three, and new rows got a tenth of the alerts.
With a declared `time`, `history_bins` also omits the entity's rows of a similar age, and they get 0.80 to 0.94. Without it, these tables are those of the second case, whose cards go on having
frauds and which needs the higher threshold. No threshold suits both, so the export warns.

**Rejected on paper.** Out-of-fold sums for the threshold have more variance than a new row's, which gets the mean over the folds. Removing the trusted rows from
the history would remove most of its frauds beside an enriched trusted table.

**A threshold from unfitted rows failed.** The model has fitted most rows that set the threshold, so I tried the held-out 8%. Alerts on new rows over the request, as the mean and range of 14 banks in four simulated runs without bursts:

| Rows that set the threshold | Rate 0.2% | Rate 0.5% | Rate 2% |
| --- | --- | --- | --- |
| **All** (kept) | 0.95 (0.72 to 1.23) | 0.98 (0.86 to 1.12) | 0.99 (0.95 to 1.04) |
| Only held-out ones | 1.16 (0.40 to 1.83) | 1.02 (0.55 to 1.31) | 0.99 (0.82 to 1.15) |
| All legitimate ones, and the held-out fraud labels with more weight | 1.25 (0.74 to 1.90) | 1.14 (0.98 to 1.48) | 1.04 (0.98 to 1.10) |

Fitted frauds score too high and fitted legitimate rows too low, and the two nearly cancel. What remains is mostly the sampling error of 60 to 120 alerts.

**Copies whose features differ** cost little on new rows: with an account's age seven days higher in the trusted table, two runs on processes had an average precision of 0.221 and 0.225, against 0.232 and 0.227 with exact copies.
But rounded amounts made the scores 1.2 to 1.3 times too high, and `evaluate` read each row's own label. With a declared `id`, a record now has its hash, and the same id with the same entity also makes a copy.
The entity is part of that key because two tables may number different rows alike.

**The network trained on copies** of the held-out trusted rows, and through the trusted table on those of the held-out noisy ones. A bank now joins its two caches once, by id and by features, and flags those records. Flagging by a hash at each read
would cost every round, and could not tell a copy from a frequent combination of features. The join reads the legitimate rows only if a fraud label has a copy, so a bank without overlap reads at most 64,000 records.

**No threshold from the training table suits both cases without `time`.** Take tables in which 1% of the rows are frauds in groups of four on one card and merchant, in random order. In one bank, later frauds hit the same cards; in the other, new ones.
Both have the same tables, so they get the same model and threshold. Those 1% are the highest scores in the first bank's later rows, and are missing from the second's, so at a requested rate of 1% one of them is off severalfold.
Only later rows can decide. A test table with under 50 expected alerts was ignored; it now sets the threshold if it has significantly too few, which a tenth of the rate has from about six expected ones.

**Cost.** A bank's export with an entity grows by up to 9 bytes, plus one for each categorical column, for each of at most 564,000 training rows, and by twice that with `id`. With `id`, a record has 4 bytes more, and a client rebuilds its cache once.

**Open.** The trees train on statistics that contain a row's burst, and a trusted row that is no copy has no age. Without `id`, a copy whose features differ is not recognized. A head that 8324d74 has stored lacks the block until the next version.
Custom models and baselines still train on the copies, and so does the network on those in a large bank's further pages.

**Tests.** `tests/stages/test_own_labels.py`, `tests/stages/test_fraud_bursts.py`, `tests/data/test_copies.py`, `test_row_without_its_copies_gets_the_columns_of_a_new_row`.
