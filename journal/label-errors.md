# Ranking suspect labels

## Problem

`explain` listed the fraud labels with the lowest scores. On the Handbook data, 51% of them were false, against 49% at
random. A low score does not separate a false label from a fraud that the model cannot detect, and the latter come from
every source. The worst source flags large amounts, so its false labels do not even have the lowest scores.

## Options

| Ranking | False among ten suspects a bank, seeds 0, 1, 2 |
| --- | --- |
| At random | 49.7%, 49.2%, 49.5% |
| By score, with the second-order default | 65.4%, 73.8%, 60.8% |
| **By the probability of an error, given the score and the source** | 92.1%, 94.6%, 84.6% |
| The posterior of the default algorithm's own likelihood | Not built |

The method was written once and checked on seed 100 (92.1%); nothing was tuned. It fits two numbers for each source and
label to a histogram of scores, so it needs one pass, bounded memory, and nothing of the model but its scores. It therefore
also serves baselines, custom models and models of format version 1, which the default's likelihood would not.

The share of undetectable frauds matters: without it, the probability tends to 1 for every source as the score falls, and
the order returns to that of the scores. The training labels only bound that share from above, by the cleanest source. The
trusted rows decide within the bound.

## Limits

A source's false-positive rate is taken as constant, unless the source has clearly more fraud labels than its scores admit
([bugs/explain-clears-rule-source.md](bugs/explain-clears-rule-source.md)). The noise here is injected; real chargeback errors were not
available.

## Figures of the manual before 0.2.0

Share of wrong labels among each bank's ten suspects, on the Fraud Detection Handbook data with injected noise, after 30
rounds, at commit `a4349b8`. Three seeds, each from `python -m benchmarks.learning.label_errors DATA_DIR`:

| Ranking | Labelled fraud | Labelled legitimate |
| --- | --- | --- |
| At random | 50%, 49%, 50% | 0.2% |
| By score alone | 90%, 90%, 93% | 99%, 98%, 93% |
| `explain` | 98%, 98%, 99% | 100%, 98%, 94% |

The two bounds form a 95% interval, and 0 to 1 means that nothing is known. On six generated consortia of 16 banks, three of them with
undeclared down-sampling, it covered 549 of 551 shares of fraud labels and all 512 of legitimate labels. At banks with 2,000 trusted
rows it is nearly 0 to 1 for fraud labels.
