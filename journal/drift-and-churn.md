# Measuring drift and churn

Both are easy to measure in a way that cannot fail. This entry records the choices. `docs/methods.md` has the tables.

## Drift needs an exact answer

The fraud model's hypergradient has no closed form, and its sampling noise would hide the bias. So drift is measured on noise-free quadratics
whose Hessians and offsets differ between banks by as much as they have in common, through the product's own `update_client` and `update_server`.

The error is taken at the server's point: the mean outer direction there against the exact hypergradient. An error measured on a bank's uploaded
direction would have depended on each method's scaling. The exact hypergradient's norm is reported beside it, since a method that never moves x
could have a small estimate error too.

| Estimate error, mean of 3 seeds | Every bank in every round | Cohorts of 30 |
| --- | --- | --- |
| Uncorrected local steps | 0.086 | 0.13 |
| STORM inside the local steps (FedBiOAcc, fresh weight 0.1) | 0.071 | 0.10 |
| Default with its correction off | 0.090 | 0.13 |
| Default | 0.0068 | 0.12 |

STORM inside the local steps removes little drift: within a few steps, the momentum has relaxed to the bank's own direction. The first version of
the default corrected only the encoder and clipped each bank's direction; it diverged here. The version that works corrects the head and the
auxiliary vector too (`variance-reduction.md`).

The second column is the honest limit. The tenfold gain needs banks that take part in consecutive rounds. At the main job's cohort size, the
correction is inactive, and FedBiOAcc's estimate is slightly better than ours. I did not measure drift on the fraud model.

## Churn

A dropout that costs nothing would be too kind, so the bank is charged for a whole upload and the cohort shrinks from 30 to about 21. I considered
keeping every such bank away for 50 rounds, but 450 of the 600 would then be absent at any time, which tests a consortium of 150. A third stay away.

| Scenario | Change in final AP, mean of 3 seeds |
| --- | --- |
| 30% dropout with late rejoins | -1.6% |
| One region of six absent throughout | -2.2% |
| Both | -3.3% |
| Dropout, with 50-round-old contributions mixed in | -1.9% |
| Dropout, with stale momentum | -5.4% |

The absent region misses the goal of 2%. It is absent from the first round to the last and is still evaluated, so the model lacks a sixth of the
rows and all of that region's patterns. I did not measure how much of the loss a pooled model without that region would share.

I expected stale contributions to be the worse of the two experiments. They were nearly harmless, probably because about a tenth of a cohort returns late, and only
from round 50 on, when the model has almost stopped moving. Stale momentum does harm, probably because it subtracts a bank's old direction from its new one,
which adds the noise of both to every upload. That scenario also stops cached directions from expiring at banks that never left, so its 5.4% is the
cost of ignoring age altogether, not of the late rejoins alone.

## Measured again, with shrinking local steps

The figures above are for commit `20a9eaf`, and these for `084be0a`.

A cohort's error mixes drift with sampling noise, which no local correction can remove. Averaging the error over many cohort sequences would separate them only
down to the remaining noise. Instead all banks take part and their private state is discarded after each round: the code path of a small cohort, without its noise.

| Estimate error, mean of 3 seeds | All banks, with caches | All banks, stateless | Cohorts of 30 |
| --- | --- | --- | --- |
| Uncorrected local steps | 0.086 | 0.086 | 0.13 |
| Default, correction only | 0.0068 | 0.090 | 0.12 |
| Default | 0.0067 | 0.0070 | 0.050 |

The stateless gain is 12 times on the means, and 8.5 on the worst seed. Any method with the same schedule would get it; the published ones run with their own. With cohorts
of 30, the remaining 0.050 is seven times the drift, so the total error misses the tenfold goal.

| Scenario | Change in final AP, before | Now |
| --- | --- | --- |
| 30% dropout with late rejoins | -1.6% | -1.1% |
| One region absent | -2.2% | -2.0% |
| Pooled clean labels without that region | | -2.1% |
| Both | -3.3% | -3.7% |
| Dropout, with 50-round-old contributions mixed in | -1.9% | -3.9% |
| Dropout, with stale momentum | -5.4% | -4.5% |

The absent region is an information limit: central training loses the same. Stale contributions now do harm, possibly because an old view also carries the old, larger local step size.

The ratio of hours got worse while the hours did not. Without churn the three seeds now need 0.062, 0.062 and 0.034 hours, against 0.062, 0.091 and 0.062. With an absent region
they need 0.062, 0.086 and 0.062, against 0.062, 0.120 and 0.062. One upload is 0.028 hours, so any delay now exceeds the goal of 1.3 times.

Smaller uploads later halved the hours and did not improve that ratio; see `upload-size.md`.

## With the options of the joint search

Commit `f42d3f7`. Dropout now costs 1.1% and the absent region 2.6%. The same options with another upload layout (`0180c9c`) gave 0.4% and 2.0%, which shows the noise of a mean over three seeds.

Stale momentum no longer does measurable harm: 1.1%, against 4.8% before. The upload now carries 0.4 of the correction instead of 0.5, and the weight model is slower; I did not isolate the cause. The product still drops it.

The small model's ratio of hours cannot reach 1.3 reliably. The first pass is limited by data, a dropout that is charged a whole upload leaves 70% of the data in a pass, and hours rise by whole passes. I kept that charge rather
than a kinder one. With the full model wall time sets the hours, so `benchmarks.cluster.hours --churn` measures the ratio there.

Steps that shrink with the cohort have a cost. Four stateless quadratic banks reach a hypergradient norm of 0.87 after 300 rounds, against 0.047 before, so the test of that decay now has 30 banks. Four real banks have caches, and keep their full steps.
