# Quality on small banks and public data up to 8324d74

Unless stated, the figures predate masking and the trees, and come from the simulator at commit `e445cee`. "Previous" is release 8a9433c.

## Small banks

600 banks of 5,000-200,000 rows, and the `small` model. [generator.md](../docs/generator.md) describes the regimes.

| Regime | Private heads (default) | Previous | Global head | Previous |
| --- | --- | --- | --- | --- |
| typical | 0.231 | 0.226 | 0.209 | 0.209 |
| conflicting | 0.163 | 0.159 | 0.107 | 0.108 |
| corrupted | 0.238 | 0.228 | 0.210 | 0.211 |
| clean | 0.240 | 0.237 | 0.212 | 0.215 |
| drifting | 0.180 | 0.177 | 0.163 | 0.160 |
| disputed, seeds 0 and 2 | 0.265 | 0.259 | 0.244 | 0.242 |
| irregular, seeds 0 and 2 | 0.252 | 0.253 | 0.235 | 0.239 |

On typical data, alone is 0.109, the best baseline 0.186 and pooled 0.242. The default is useful by round 40 and closes 88-94% of the gap.

With 20 and 60 banks it beats the previous default on all 24 data sets of the first four regimes. With 6 banks it is 4-9% below the previous global head on four of 12.
Private heads are within 2% of the better mode, except on two 6-bank sets and one IEEE-CIS split, where they lose 3-5%.

With masked uploads and trees (commit `cac14a2`), the default's AP differs from that of release bf1bf5d as follows. Each figure is one run on seed 0, 1 or 2, with 200 test
frauds a bank. Six banks have too few frauds for trees.

| Regime | 6 banks | 20 banks |
| --- | --- | --- |
| irregular | -0.7%, +1.9%, +6.8% | +1.9%, +0.8%, -1.6% |
| drifting | +8.4%, -4.0%, +1.4% | +4.7%, +2.0%, +3.1% |
| disputed | +3.4%, -4.7%, -0.7% | +6.1%, -0.1%, +1.5% |
| misconfigured, at the banks with right labels | +35.6%, +3.5%, +1.2% | +5.0%, +1.3%, +4.1% |

## Public data

Each set is split into banks and tested on a later period. The training labels get injected noise from four sources. A seed changes the split and the noise, not the rows.

| Data | Banks | Alone | Best baseline | Default, seeds 0, 1 and 2 | Pooled | Gap closed by the mean |
| --- | --- | --- | --- | --- | --- | --- |
| `handbook` | 24 | 0.660 | 0.725 | 0.763, 0.767, 0.749 | 0.762 | 98% |
| `ulb` | 12 | 0.661 | 0.727 | 0.770, 0.724, 0.744 | 0.794 | 64% |
| `ieee` | 20 | 0.427 | 0.417 | 0.512, 0.499, 0.498 | 0.517 | 84% |
| `claims` | 6 | 0.108 | 0.124 | 0.107, 0.116, 0.118 | 0.149 | 14% |

The default's figures are one run each at commit `2e9d747`, with masked uploads and [shared trees](../docs/stages.md). Runs on `ulb` scatter by 0.01, and it has too few frauds for trees.
**The default is useful on `handbook` and, on average, on `ieee`,** where its network alone reaches 0.43 to 0.45. The pooled reference has no private statistics.
On `ulb`, scores were 1.3-1.8 times the fraud rate at `e445cee`. Other splits of `handbook`, `ulb` and `ieee` were used for tuning, and share their rows with these.

## Robustness

Small banks, with the defaults.

| Experiment | Change in AP, by seed |
| --- | --- |
| `dropout`: 30% of each cohort, of which a third stay absent for 50 rounds | +0.9%, -1.1%, -0.4% |
| 30% dropout at 1,000 banks of 500-20,000 rows with 20 local steps; masked, without trees (commit `cac14a2`) | -0.3%; seed 0 only |
| `wrong-labels`: a fifth of the banks use a wrong column; the others, against those banks being absent | -1.3%, -2.6%, +0.8% |
| `columns`: 430 columns instead of 17, at 20 banks (commit `20c32b5`) | -23%, -36%, -29%; pooled LightGBM -18%, -15%, -9% |
| `stopping`: the delivered model against the best of every fifth round, on 24 consortia of 6 or 20 banks | Within 3% on 19; -4% to -6% on four; -27% on one (0.040 to 0.029) |

[journal/first-release-comparison.md](first-release-comparison.md) has the last measurements of the bilevel baselines.

## Real size before the large network

The manual had these figures at f6df7e14. They were measured on earlier code.

| Regime | Alone | Best baseline | Previous, private heads | Default, round 80 | Default, final | Pooled | Gap closed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| typical | 0.246 | 0.236 | 0.248 | 0.270 | 0.276 | 0.289 | 68-71% |
| conflicting | 0.195 | 0.181 | 0.186 | 0.214 | 0.219 | 0.229 | 66-72% |
| corrupted | 0.248 | 0.223 | 0.250 | 0.274 | 0.279 | 0.289 | 70-84% |

That network is useful on one of these nine data sets, and only at its last round, 151. By round 80 it closes 51-68% of the gap.
A bank's round takes 0.18-0.22 s of one core, the simulated servers included, and the busiest bank uploads 1.2 MB.
At most 2.5% of the banks are significantly worse than alone (paired bootstrap, 95%).

A global head reaches 0.226, 0.119 and 0.227, which is 82-95% of pooled clean labels with a global head.

On 100 such banks and one tuning seed, the [codes for frequent categories](category-codes.md) have since raised a global head by 8%. The trees added under 0.001
in either head mode.

These come from the simulator at commit `e445cee`, before masking and the trees. "Previous" is the default of release 8a9433c.

## The manual's figures at f6df7e14

The best FedAdam baseline, in its better head mode and at its best evaluated round up to 150, had these means at `e445cee`: `handbook` 0.725, `ulb` 0.727, `ieee` 0.417 and `claims` 0.124. Its options were tuned
on 600 small generated banks only.

| Real size, `typical` | Measure | Alone | Without the large network | With it | Pooled | Gap closed |
| --- | --- | --- | --- | --- | --- | --- |
| Seed 0, whole tables, 66 machines; the worst of three runs | AP | 0.265 | 0.298 | 0.307 | 0.314 | 86% |
| Tuning seed 101, the defaults | Expected AP | 0.253 | 0.283, unmasked | 0.2925 | 0.301 | 82% |
| Tuning seed 100, 70 rounds, 40 banks | Expected AP | | 0.210 | 0.219 | | |
