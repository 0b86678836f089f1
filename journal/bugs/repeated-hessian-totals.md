# Two tree sums gave an absent bank's fraud count

**Symptom.** With 10 generated banks, a root histogram without one bank, against those of the neighboring rounds, gave that bank's share of the fraud labels within a
median factor of 1.49 and 1.66 on two seeds. Without uploads the factors were 3.3 and 3.9.

**Cause.** A bank's Hessians add up to about its fraud count, whichever rows it draws. Secret rows did not make the rounds' totals differ.

**Fix.** Each upload has a new secret log-normal weight. That only resamples the banks, as bagging does.

| deviation of the log weight | one absence | four absences | AP on `ieee-100`, `ieee-101` |
| --- | --- | --- | --- |
| 0 | 1.49, 1.66 | | 0.542, 0.474 |
| 0.3 | 1.85, 3.94 | 2.07, 2.19 | 0.539, 0.480 |
| **0.6** | 2.21, 4.23 | 1.51, 3.99 | 0.540, 0.470 |

Each factor is a median of ten banks, and scatters widely. **The leak is reduced, not closed:** the weights average out over many absences, and do not hide a bank that has most of the
frauds. Sealing only cohorts that differ by three banks, as the evaluation does, was rejected: it would drop further banks in each of 100 rounds, and does not cover rounds that are further apart.

**Test.** `test_bank_has_a_new_secret_weight_in_each_upload`, which fails with a deviation of 0.
