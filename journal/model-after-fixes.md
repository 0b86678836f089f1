# The model's quality after the fixes to its weights and its stop

Mean average precision (AP) in the simulator at 22792a8, with the defaults, on data seeds that no constant was chosen on.

## The delivered model, seeds 21-25, both heads

| Data | Against the best evaluated round | Predicted over actual frauds |
| --- | --- | --- |
| 3 banks of 1M rows at 4% fraud, every tenth round | At most 0.8% lower | 0.88-1.02 |
| 20 typical banks, every fifth round | At most 2.6% lower (3.8% at 88f9dc1) | 0.95-1.15 |

A source with mostly false fraud labels got 0.08-0.18 of a clean source's weight, in 30 runs with three forms of errors.

With six banks, the ratio fell to 0.8 on development seeds, and once to 0.6 with ten. The trusted tables themselves had that few frauds.
On the data below it is outside 0.8-1.25 for one `drifting` seed (1.4), and for `misconfigured`, where trusted labels are wrong too.

## Against 9d71605, seeds 11-13

20 banks, and 8 for `wide`. Single runs differ by up to 6% in either direction, and by more for `wide`.

| Regime | Private heads | Global head |
| --- | --- | --- |
| typical | -0.6% | -0.4% |
| conflicting | -1.5% | -1.8% |
| corrupted | -1.4% | -0.4% |
| clean | -0.2% | -0.1% |
| disputed | -0.1% | -0.8% |
| irregular | **-2.8%** | **-2.4%** |
| drifting | -0.9% | -0.3% |
| misconfigured | -1.1% | +0.1% |
| wide | +3.8% | +7.3% |

The loss on `irregular` appeared with cd0e201. The probable reason is that a small consortium has few fraud labels, and the
weights discount some that the noise model could have used. The 600-bank job and the public data were not measured again.

## 89f0b53 against 9d71605, seeds 41-43

The same sizes, with 60 test frauds at each bank.

| Regime | Private heads | Global head |
| --- | --- | --- |
| clean | +0.8% | +0.7% |
| conflicting | -0.5% | -0.2% |
| corrupted | +2.8% | +0.5% |
| disputed | -1.0% | -4.7% |
| drifting | -2.7% | +0.0% |
| irregular | -3.3% | -2.6% |
| misconfigured | -0.9% | -0.6% |
| typical | -2.4% | -0.7% |
| wide | +3.3% | +8.6% |

With mostly false labels at four banks (seeds 21-30, both heads), the delivered model had 0.94-1.0 of the true model's AP, and 0.82-1.0 in
round 25. A bank without trusted rows predicted 0.83-1.37 times its frauds.

## bedaaac against 9d71605, seeds 41-43

| Regime | Private heads | Global head |
| --- | --- | --- |
| clean | +0.1% | -0.2% |
| conflicting | +0.9% | -0.7% |
| corrupted | +2.4% | +0.6% |
| disputed | -2.0% | -4.3% |
| drifting | -2.5% | +0.2% |
| irregular | -3.9% | -3.2% |
| misconfigured | -1.6% | +1.6% |
| typical | -1.9% | -0.7% |
| wide | +5.0% | +7.2% |

## The global head against 8a9433c

The project lead (a model) had found AP 6-9% below that of 8a9433c on three consortia of 60 small banks. That did not repeat on
`typical` seeds 31-33: 9d71605 is 5-10% above 8a9433c, and 22792a8 5-12%. The report's own data was not used, so the finding is not refuted.

## FedNest with a global head

It reaches only 1.7 times the AP of random scores in the contract test on small banks. No defect was found: the ratio is 5.3 after 20
rounds, and falls as AP on the 19 trusted frauds reaches 1. With FedBiO's `embedding_step` of 2.4 instead of 13, it ends at 6.9.

## Open

`tests/models/test_known_issues.py` and `test_table_prior.py` show two defects. An independent tester (a model) found the first.

- With 300 trusted rows, a baseline predicts 0.2 to 2.6 times a bank's frauds. It has no other unfitted rows to calibrate on.
- The late overfitting of tables in [bugs/source-weights-ignore-noise.md](bugs/source-weights-ignore-noise.md).

In round 25 of 67, a bank without trusted rows predicted 1.26 times its frauds, where 9d71605 gave 1.12 with other BLAS kernels. That case of
`test_calibrated_scores_sum_to_the_number_of_frauds` was expected to fail until 2a39a50.

With 430 columns instead of 17 on ten banks, three runs of 25 rounds kept 41%, 73% and 66% of the AP. The cause of the first was not found.
