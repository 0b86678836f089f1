# Norm limits

## Problem

One bank's finite but huge update must not destroy the model, and integer sums need a bound on every term. A fixed
limit cannot work: honest norms range from 1e-5 (FedNest's outer update) to 10, and change by 6x from one round to the
next early in a run. The coordinator sees only sums.

## Options

| option | outcome |
| --- | --- |
| Next limit = K x the mean clipped norm | Rejected on paper. In a cohort of at most K, one bank at the limit raises it in every round. |
| Next limit = K x the geometric mean | Rejected on paper. It converges for any cohort, but banks without a trusted fraud have tiny updates and pull it down. |
| Move the limit by the share of clipped banks | Rejected on paper. It needs many rounds to cross orders of magnitude. |
| **A histogram of norms in the sum** | Chosen. One byte a segment in the upload, and any quantile after one round. |

The limit is the 90th percentile, and never the largest norm. One bank can then move it only to a neighbouring honest norm.

## What went wrong

**Headroom.** I first set the limit to 4 times the percentile, so that no honest bank would ever be clipped. That was the
wrong goal. With the bucket's rounding, one bank weighed as much as six. Small model, cohort 20, 30 rounds, one seed,
mean average precision, with an early version of the default algorithm:

| run | 4 x percentile | 1 x percentile |
| --- | --- | --- |
| default, honest | 0.0879 | 0.0879 |
| FedAdam, honest | 0.0836 | 0.0849 |
| SimFBO, honest | 0.0934 | 0.0941 |
| one bank sends noise | 0.0624 | 0.0777 |
| one bank negates its update | 0.0812 | 0.0857 |
| one bank puts its whole norm in one value, every third round | 0.0180 | 0.0800 |

Clipping the largest tenth costs nothing. The last fault hit the reported loss and caused 9 rollbacks at the old limit
and 1 at the new one. The loss has since become a segment of its own, with its own limit.

**The first round.** A new segment has no history, so its limit is loose. The first guard compared the norm of the sum
with the reported norms, which by the triangle inequality let one bank send 2n times an honest norm. In a run of 8
banks and 15 rounds that cost 48% of the average precision. Now the aggregator raises a reported bucket to the norm that it
measured, so the histogram cannot understate, and the round is discarded if it admitted an outlier. The loss fell to 27%,
still at the old headroom. Always discarding the first round would be simpler, and would cost every run a round.

**Discarding too eagerly.** Applying that strict outlier test in every round failed on heavy-tailed norms that cycle: an
honest outlier in a trough reset the limit, which then clipped the next peak. Established limits get a test 8 times looser.

**Histograms.** A Euclidean limit on the scaling round let one bank put the mass of about 80 into one column. Each
histogram now has a limit of 1 on its absolute sum.

## Cost to honest runs

Over all nine algorithms and both heads, with 8 banks, 3 local steps and 25 rounds, 13 of the 18 runs lost no round,
and the others one or two. All but one of those were a segment's first upload, with norms below 1e-3, too small for int32
under the initial limit.

## What remains

A bank that negates its update in every round is poisoning, and a norm cannot tell it from an honest one. A robust mean
needs single updates, which the sum hides. docs/codec.md has the measured cost. When honest norms fall faster than the
limit's 10% a round, the limit lags: it reached 13 to 20 times the median in one run.

The comparison of headrooms ran with the server's spectral step disabled by a bug of mine, which makes the
default algorithm more fragile than it is. Both columns had the bug.

## Removing the routine skips

A skipped round applies nowhere, so it is pure loss. Nine algorithms, both heads, 20 rounds each, 5 local steps, with the
first-order default:

| Skipped rounds of 360 | 2 banks | 3 banks | 6 banks |
| --- | --- | --- | --- |
| Before | 10 | 3 | 1 |
| A segment's first round has a limit of 65,536 and 64-bit totals, and row capacities never skip | 3 | 1 | 0 |

The remaining four had two causes. Norms that start near zero grew more than fourfold in a round; a clipped update is only a
shorter step, so it is now applied. And the norms of two honest banks differed by a factor of 88; of two, neither is a
reference, so a pair gets a factor of 1,024.

Declared limits brought the first-round problem back. The second-order default predicted the norms of its curvature uploads
300 to 15,000 times too high, and one bank of 16 with negated uploads took the average precision from 0.181 to 0.016. An
algorithm should declare a limit only where it knows the scale, and leave the first round to the histogram.
