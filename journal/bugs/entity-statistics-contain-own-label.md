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

**Cost.** A bank's export with an entity grows by up to 9 bytes, plus one for each categorical column, for each of at most 564,000 training rows.

**Open.** That shortfall also occurs without the overlap (106), probably because the trees have fitted the rows that set the threshold. The trees train on statistics that contain a row's burst, and a trusted row that is no copy has no age. A copy whose features differ is not recognized, even with the same `id`. A head that 8324d74 has stored lacks the block until the next version. The network
still trains on the copy of a row that the other table holds out.

**Tests.** `tests/stages/test_own_labels.py`, `test_row_without_its_copies_gets_the_columns_of_a_new_row`.
