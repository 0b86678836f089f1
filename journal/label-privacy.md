# Hiding fraud labels

docs/security.md has the current figures and their method.

## Problem

A fraud row pushes its categories' table rows in the direction of fraud, and 8a9433c chose rows by a public hash. So the
sign of an uploaded row was a label: 71% of an aggregator's top merchants and 84% of its top cards were right. Uploads also
stated the fraud counts, as weights.

## Which value a row belongs to

| option | verdict |
| --- | --- |
| Permute the rows of uploads and views at the bank | The first plan. It needs to know which arrays are tables, so it misses a custom model's. Cards would still train rows that every bank can read. |
| A keyed hash | Covers every model, but each export would have to carry the key. Cards remain. |
| Drop columns that look private | Fails on a payee column that has both shops and accounts. |
| Count the banks that use each table row | One bank's cards fill all 1.2M rows. Values must be counted, not rows. |
| Count banks for each keyed 32-bit token, and number the shared tokens | Chosen. |

Removing private values needs a lookup for each value anyway, and the position that it finds is a keyed permutation for
free. Tokens are invertible, so a bank's export has plain hashes and no key. With 170,000 shared values, a card collides with
one of them with probability 0.00004. The census rides in round 1, and lists values by frequency alone.

Looking up 102,400 values among 100,000 takes 13.9 ms by bisection and 3.5 ms with buckets of leading bits. Decrypting
and indexing the vocabulary takes 9 ms, once. I expected the threshold to cost quality in small consortia. It gained 5% with
three banks, presumably because a merchant that one bank has is mostly something to overfit.

The census first had a fixed size of 159 kB, which stopped every run with a smaller budget. It now takes at most a third of
the budget.

Not built: a private table for a bank's own values, and a census in later rounds.

## Warm starts

A coordinator that reads a plain export recognizes its rows under any permutation. Resetting the tables is safe, but loses them
in the commonest case, since each local run has a new key. So the plain rows stay frozen, banks add them to a keyed table that
starts at zero, and the salt changes.

## Counts: a miss

The goal was that no server estimates a fraud count or rate within a factor of two. It holds for a cohort's sum and not for
single uploads. An aggregator's error factor, median / 90th percentile, with one seed and eight uploads a bank:

| uploads | small banks: count | real size: count | real size: trusted frauds |
| --- | --- | --- | --- |
| No explicit counts; the count for the prior times a secret factor in [1/8, 8] | 1.15 / 1.5 | 1.70 / 3.2 | 1.24 / 1.7 |
| Trusted directions scaled to equal noise; a log-normal factor (chosen) | 1.13 / 1.5 | 1.75 / 4.6 | 1.41 / 2.2 |
| Bound: the attacker ignores both tables | 1.47 / 2.5 | | |
| Bound: also second moments and offsets | 1.75 / 2.8 | | |
| Bound: it ignores the trusted terms' moments and the held-out statistics | | 1.59 / 3.8 | 1.64 / 3.1 |
| Bound: also their directions, the source weights and the effects | | 2.51 / 5.7 | 2.07 / 5.7 |
| No uploads | 2.33 / 9.2 | 2.40 / 9.4 | 2.34 / 5.8 |

I had assumed that deleting the counts would suffice. But the number of rows with a fraud's sign, the rank of a covariance and the
similarity of successive uploads each count distinct frauds. The bounds show that padding the tables could not reach a median of two,
so it was not built: that takes removing the hypergradient itself. The remedy is to hide single uploads (secure-aggregation.md).
