# The mixture of the network and the shared trees

## Problem

Trees lead on IEEE-CIS and the network on generated data ([shared-trees.md](shared-trees.md)). A run must weight them without test rows, and each bank must fit
one calibrated head to both. Figures are the mean average precision (AP) of one run on a tuning seed, with trees from exact sums.

## The weight

| Weight of the trees | 0 | 0.15 | 0.3 | 0.5 | 0.75 | Lowest held-out loss at |
| --- | --- | --- | --- | --- | --- | --- |
| `ieee-100` | 0.456 | 0.475 | 0.494 | 0.517 | 0.533 | 0.9 |
| `typical-112-8` | 0.221 | 0.228 | 0.232 | 0.232 | 0.222 | 0.3 |
| The same with a global head | 0.207 | 0.214 | 0.215 | 0.213 | 0.199 | 0.3 |
| `typical-103-22` | 0.102 | 0.104 | 0.105 | 0.104 | 0.098 | 0.15 |
| `conflicting-104-12` | 0.135 | 0.138 | 0.139 | 0.136 | 0.127 | 0.3 |
| `irregular-110-8` | 0.194 | 0.197 | 0.196 | 0.191 | 0.178 | 0.5 |

The lowest loss is too low a weight on `typical`, and too high a one on `irregular`, where the trees also learn false labels. The run therefore takes a
posterior mean under a prior around 0.3. That gives IEEE-CIS about 0.65, which costs it 0.003 to 0.005. At real size (100 banks) the weight was 0.17 and the gain
under 0.001, in both head modes. With 150 small banks, a weight of 0.21 at a loss of one standard error cost 1% of AP, so trees are dropped from half of one.

## The form

Logits are averaged. A mean of probabilities gave 0.543 against 0.541 on `ieee-100`, but needs each member's own intercept, which the operator's export lacks. A
category's term is reduced only up to a size of 1, or a new fraudulent merchant, which no tree knows, would lose most of its effect.

## The private head

| Private head | `ieee-100`, weight 0.7 | `conflicting-104-12`, 0.3 | `typical-112-8`, 0.3 | `irregular-110-8`, 0.3 |
| --- | --- | --- | --- | --- |
| None | 0.541 | 0.086 | 0.222 | 0.195 |
| Fitted beside the trees | 0.534 | 0.137 | 0.234 | 0.200 |
| The same under four times the prior precision | 0.538 | 0.125 | 0.231 | 0.198 |
| The network's, in full | 0.530 | 0.138 | 0.236 | 0.199 |
| The network's, times the network's weight | 0.541 | 0.133 | 0.234 | 0.198 |

I had expected the fit beside the trees to be best. They have fitted the bank's rows, so it learns from residuals that new rows do not have. The bank now takes
the network's private head times `1 - weight^2`, and fits only its intercepts to the mixture: 0.538 on `ieee-100`.

That change and wider histogram words made `test_mixture_is_calibrated_and_learns_private_entities` fail, with 0.1849 against twice the network's 0.0936. The gain
had not gone: the true probabilities reach only 0.1886 there, so the bound had no margin. The test's cards now have a stronger effect, and the ratio is 2.8
under the same bound.

## The trusted correction

It was added at its full weight, beside a network at `1 - w`. On `ulb` it mostly lowers the logit's scale, so it cancelled much of the network's share: that share alone had an AP
of 0.686 on `ulb-102`, against 0.769 for the network. With the weight `1 - w`, the mixtures of seeds 100 to 103 rose from 0.784, 0.783, 0.753 and 0.787 to 0.800, 0.810, 0.782 and 0.807.

## Few frauds

Trees needed 2,000 fraud labels. With exact sums they add 0.01 to 0.02 on `ulb` and `claims`, which have 600 to 1,300, and 40 rounds do as well as 100. The limit is now 250.
On six generated banks (`irregular`, `drifting` and `disputed`, seeds 100 and 101) they change AP by -3.9%, +1.2%, 0%, +2.4%, +4.0% and +4.9%. In the first case they fit
the false labels of some merchants, which also lowers the held-out loss. Without the merchant's private statistics that case was no better.

The trusted rows cannot choose the weight either. I kept them out of the trees and scored them, one run each. On `irregular-100`, where the chosen weight of 0.34 costs 1%, their loss rose by 5 standard errors. But it rose by 6 on `disputed-100`, where the trees gain 2%,
probably because the network has fitted those rows. The held-out tenth has under 20 frauds there.

## Private statistics

The history is the noisy rows that are not held out. Adding the trusted and the held-out rows would gain 0.002 on `ieee-100`, but those calibrate and weight the
mixture. A row's fold follows from its features, so every sample of training rows gets out-of-fold values. `explain` leaves the statistics out, because a
label would confirm itself. On the later test period of `ieee-100`, the mixture predicts 0.92 of the frauds and the network 1.13.

## Result

In the simulator with masked uploads, before the histograms' precision was raised:

| Data | Round 35 | Delivered network | Mixture |
| --- | --- | --- | --- |
| `ieee-0` | 0.446 | 0.447 | 0.509 |
| `ieee-1` | 0.441 | 0.440 | 0.491 |
| `ieee-2` | 0.445 | 0.443 | 0.493 |

## The choice of the entity

The entity was the column whose history gains most over the bank's base rate. On six banks that a tester (a model) wrote, two fraudulent merchants beat 15 compromised cards a bank,
although the network already had a term for each merchant. The model then found 1 of the cards' 117 test frauds.

A column's gain is now multiplied by the share of the bank's frauds whose value is outside the vocabulary, but at least by 0.02. AP on those tables rose from 0.49 to 0.64. Measuring the gain against
the network's score would be exact, but needs a forward pass over the whole history. A second entity column would double the private columns, and was not built.
