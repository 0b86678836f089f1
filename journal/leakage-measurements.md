# What observers inferred, in figures

The manual had these measurements at f6df7e14. They were made on earlier code, and [docs/security.md](../docs/security.md#what-an-observer-can-infer) keeps their
conclusions. [label-privacy.md](label-privacy.md) and [selection-groups.md](selection-groups.md) have the decisions that they led to.

## The cost of the vocabulary

Mean AP after 25 rounds of the `full` model, over three training seeds, from `python -m benchmarks.privacy.cost DATA_DIR`:

| generated banks | every value, plain | vocabulary | change (range) |
| --- | --- | --- | --- |
| 3 | 0.112 | 0.118 | +4.8% (+1.3% to +11.3%) |
| 6 | 0.120 | 0.120 | -0.1% (-1.0% to +1.6%) |
| 60 | 0.178 | 0.178 | 0.0% (-0.2% to +0.2%) |
| 120 at real size | 0.238 | 0.238 | +0.1% (-1.2% to +0.9%) |

## Attacks

In this section, *aggregator* is an observer of single uploads: any aggregator of a plain run, or a coalition that can remove the masks.
`python -m benchmarks.privacy.leakage` plays each observer against plain uploads of the `full` model on 120 generated banks of 5,000 to 200,000 rows
with a card column, after ten uploads a bank. The aggregator gets every upload, and the coordinator each cohort's whole sum. Figures are
means of three seeds, at commit `4eef3d4`. *Real size* is `--min-rows 2000000`, on extracts of at most 160,000 rows, with two seeds. *0.1.0* is the same
benchmark under that release, with `--rounds 41`. A better attack may exist, so each figure is a lower bound on the leak.

### Labels of merchants and cards

The share of an observer's top 50 guesses that have a fraud label at the target bank, with the better of the two tables. The control
repeats the attack on another bank's uploads. The base rate is that of values which are as frequent at the bank as the guesses.

| observer and method | 0.1.0 | now | control | base rate |
| --- | --- | --- | --- | --- |
| Merchants: aggregator, public hash | 0.71 | 0.00 | 0.00 | 0.00 |
| Merchants: aggregator, matching the consortium's frequency ranks | 0.12 | 0.17 | 0.16 | 0.14 |
| Merchants: aggregator that knows each value's frequency at each bank | 0.17 | 0.27 | 0.09 | 0.26 |
| Merchants: coordinator, public hash | 0.19 | 0.00 | 0.00 | 0.00 |
| Merchants: coordinator, frequency ranks | 0.13 | 0.24 | 0.25 | 0.22 |
| Merchants: another bank, final model | 0.11 | 0.10 | 0.10 | 0.06 |
| Merchants: **aggregator that has the key** | 0.71 | 0.78 | 0.05 | 0.12 |
| Cards: aggregator, any method, even with the key | 0.84 | 0.11 | 0.11 | 0.11 |
| Cards: coordinator | 0.79 | 0.11 | 0.11 | 0.11 |
| Cards: another bank, final model | 0.21 | 0.11 | 0.11 | 0.11 |

Frequency analysis finds popular merchants, which have frauds because they are popular. The attacker of the third row would score 0.45
by naming the bank's most frequent merchants, without any upload. One bank that gives the key to an aggregator undoes the protection of
shared values, and lets it test for the cards in a census, though not for their labels.

### Fraud count and rate

The factor by which an estimate is wrong, as median / 90th percentile over the banks; 1 is exact. The attacker fits a regression on
statistics of all uploads, and knows the truth for four fifths of the banks.

| observer | fraud labels | fraud rate | trusted frauds |
| --- | --- | --- | --- |
| Without uploads | 2.9 / 10.5 | 2.7 / 5.9 | 2.6 / 7.5 |
| Coordinator | 2.9 / 10.8 | 2.6 / 5.7 | 2.7 / 6.6 |
| Aggregator, real size | 1.8 / 4.7 | 1.5 / 2.4 | 1.4 / 2.4 |
| Aggregator | 1.25 / 1.92 | 1.33 / 2.11 | 1.32 / 1.95 |
| Aggregator, 0.1.0 | 1.07 / 1.25 | 1.05 / 1.13 | 1.05 / 1.15 |

The table covers the training rounds. Their uploads state none of these numbers, but a gradient shows roughly how many distinct frauds it was
computed from. The evaluation rounds reveal more, which is not measured. An aggregator reads the exact number of held-out fraud labels of a bank that has
under 20, or about 250 in all, and how the candidates rank there. The Hessian is about proportional to the bank's trusted frauds, and shows their
split over the 11 most frequent segments.

The coordinator's row is that of a weak attack, on each cohort's sum by itself. The next table has a stronger one.

### What masked sums reveal

The leader knows which banks are in each sum, so it can regress many sums on those lists. To prevent that, banks are selected in fixed groups of up to 12, and
rare table rows are sent in turn. **Dropout separates the banks again.** `python -m benchmarks.privacy.sum_regression typical-0-240` gives these median error
factors for a bank's fraud count, with 150 sums a run. They are from one seed, and the small consortia are parts of the same 240 banks.

| observer | effects table | tree histograms |
| --- | --- | --- |
| Without uploads | 2.83 | 2.75 |
| Single uploads | 1.51 | 1.23 |
| One run, without groups | 2.12 | 2.56 |
| One run, at 0%, 5% and 30% dropout | 2.81, 2.81, 2.04 | 2.73, 2.59, 2.15 |
| 30 runs, at 0%, 5% and 30% | 2.81, 1.62, 1.51 | 2.73, 1.47, 1.35 |
| One run of 10 banks, at 0%, 5% and 30% | 2.81, 1.83, 1.52 | 2.73, 1.54, 1.41 |
| 3 banks, all in every sum | 2.81 | 2.47 |
| Two runs with one parent whose sums differ in one bank: 60, 10 and 4 banks | 2.81, 2.24, 1.92 | 2.73, 2.10, 1.88 |

On `typical-1-240` the factors without uploads are 3.71 and 3.52. Three banks give 2.59 and 2.45 there, and the tree histograms 2.87 for one run at 5% dropout.
**Only sums of ten or more banks without any dropout keep 90% of the factor on both seeds.** Over a month of daily runs with any stragglers, or with ten banks and dropout, a coordinator
estimates fraud counts about as well as an observer of single uploads. The tree column was measured without the banks' secret factors, which many sums average out.

### Membership inference from the dense update

The attacker has a fraud row in full, and the key, and tests whether the row is in a bank's training table. The figure is the area under
the ROC curve, as mean / worst of 20 banks; 0.5 is chance. The worst bank has few frauds, so its figure is partly sampling noise.

| observer | small banks | real size |
| --- | --- | --- |
| Aggregator | 0.68 / 0.90 | 0.52 / 0.57 |
| Coordinator | 0.55 / 0.80 | 0.50 / 0.55 |
| Another bank, final model | 0.51 / 0.78 | 0.50 / 0.53 |
