# A joint search over the default's options

The default closed only 85% of the gap with conflicting patterns, and its options had been set one at a time on a few data sets. Figures are mean average precision (AP) x 1,000 with the real
codec and the small model. "Before" is commit `a09aecd`. A single run at 600 banks varies by about 1%, and one on a small set by 2% to 3%.

## What limits quality at 600 banks

Central training in PyTorch on seed 100 (typical / conflicting), with the same architecture, separates the causes. Our runs had 161 / 98 on the noisy labels, and 168 / 103 on the true ones.

| Central, true labels unless stated | AP |
| --- | --- |
| Adam, 12,000 steps of 128 frauds, with an L1 penalty on the embedding | 178 / 109 |
| No embedding (ours: 143 / 80) | 150 / 85 |
| No embedding, 160 spectral steps on 4,096 frauds from all banks | 146 / 82 |
| The same with each step's rows from 15 banks, about our cohort's effective size | 141 / 76 |
| Noisy labels, plus the trusted loss | 152 / 85 |
| Noisy labels, with each source's false positives as a mixture component of the likelihood | 162 / 99 |
| Noisy labels, with weights fitted to predict the source of a fraud label | 159 / 95 |

So label noise costs about 7, and the few steps and the sampling of banks about as much. I had expected the mixture to beat the hypergradient, since it learns from 250,000 fraud labels instead of 11,000 trusted frauds.
It loses 10 to 15 against the true labels, and I did not build it.

| Tried in the federation; geometric mean of four sets at round 160 | With | Without |
| --- | --- | --- |
| Banks evaluate halfway between the iterate and its average, as in schedule-free methods | 142.2 | 141.7 |
| A constant L1 penalty of 1e-5, or a ridge penalty of 3e-5, on the dense layers | 140.4, 136.3 | 141.7 |
| SAGA: the upload minus 0.4 times the bank's direction of a pass earlier; encoder / inner blocks / embedding / weight model | 144.4 / 145.1 / 144.5 / 145.0 | 144.0 |
| The same order of banks in every pass | 145.3 | 144.0 |

A bank's encoder direction correlates by only 0.25 to 0.6 with that of a pass earlier, so such a memory can remove at most a third of the variance.

## The search

Each of 24 machines generated one consortium of 400 or 600 banks and four of 6 to 60, from seeds 200 and up. A quarter of the large ones and half of the small ones came from the third generator of `overfitting.md`. A trial perturbed
all of up to 61 options, constants and switches at once, and ran one scenario. A quadratic regression with an offset for each data set gave the next center. Five centers took about 8,000 trials.

The scenarios were: a large consortium early and late, with a cohort of 30 or 10; a small one for 80 rounds with either head; and, in the last two steps, a small one for 240 rounds. Without that last one the search
kept weakening the regularizers.

The optimum is flat: perturbing everything at once by 20% to 60% spread the results at 600 banks by only 1.5%. Most of the gain came from a slower weight model, weaker penalties, larger local encoder steps, and a server
step that starts higher and decays sooner. Two changes needed code:

- **The encoder follows a quarter of the Hessian term** (`indirect_share`). The regression gave about 0.5% at 600 banks. By itself it took set A from 145 to 174 at round 150, and changed three other tiny sets by at most 5.
  The weight model keeps the exact hypergradient.
- **Steps shrink with the square root of a cohort under 30.** I searched six exponents, for the encoder, the head, the weight model, the momentum and two schedules. None differed clearly from one half, or from 0 for the
  momentum. A cohort of 10 at 2 bits used to end 6% below one of 30 at 3 bits (`upload-size.md`), and now ends 0.7% below, so it became the economical setup. The rule gains nothing in the first pass, which data limits.

These gained under 0.2% on average and were dropped: Adagrad on the embedding's rows, a private intercept for each bank's batches, Nesterov momentum, dividing by the cohort's total weight, noise on the inputs,
a smaller initialization, and separate steps for the two layers or for the auxiliary vector.

I overrode three results. `annealing_start` stays at 25 instead of 40: the regression was indifferent, and the tiny sets lost up to a fifth at 40. The weight decay and the input penalty are a little higher for the same reason.
`local_decay_rounds` stays at 25 instead of 28, for the drift of stateless banks.

## Result

On the four tuning sets of 600 banks, round 160 went from 141.7 to 145.3. Then 96 small consortia were generated from new seeds, and run once with the final options:

| Change in AP, mean and standard error | Round 15 | Round 50 | Round 150 | Sets that gain | Worst, best set |
| --- | --- | --- | --- | --- | --- |
| Global head | +2.2% (0.4) | +2.0% (0.5) | +1.2% (0.4) | 64% | -15%, +21% |
| Private heads | +3.4% (0.5) | +4.7% (0.6) | +4.1% (0.6) | 80% | -3%, +54% |

The overfitting of tiny consortia remains, and is worse on some. With a global head, nine sets in ten lose at most 6% from their best of those three rounds, as before, but the worst loses 44% against 32%. Set C of
`overfitting.md` ends at 148 against 163, and its 5 banks with clusters at 32 against 43; those two are from just before the three overrides. No constant suits all: doubling the input penalty
took C from 102 to 160 and S4 from 109 to 71.

## The baselines get the same search

SimFBO and fine-tuning, the strongest of their kinds, had two steps of it in both setups, on the 18 large consortia of our generator: 414 to 671 trials for each set of 11 or 12 options. The default had about 130 trials
for each of its dimensions, and they 35 to 55, after their earlier searches. A paired run on those 18 confirmed the results:

| Change in AP at the four evaluations of `benchmarks.learning.tuning` | First | Second | Third | Last |
| --- | --- | --- | --- | --- |
| SimFBO, standard | -6.0% | -3.0% | +0.7% | +7.1% |
| SimFBO, economical | +1.2% | +2.1% | +1.9% | +6.8% |
| Fine-tuning, standard | +0.8% | +0.7% | +0.7% | +0.1% |
| Fine-tuning, economical | +1.2% | +1.9% | +2.1% | +3.8% |

SimFBO gained more than the default did, because it had been overfitting late. The other baselines, and all with private heads, were not searched again.

## On the reported seeds

| | Before | After |
| --- | --- | --- |
| Gap closed: typical, conflicting, corrupted, clean | 95%, 85%, 95%, 101% | 99%, 96%, 100%, 105% |
| The same in the economical setup | 90%, 75%, 92%, 94% | 95%, 93%, 98%, 105% |
| SimFBO; fine-tuning, typical | 71%; 86% | 75%; 87% |
| Data sets with twice the speed of the bilevel methods, own setups | 10 of 12 | 8 of 12 |
| Median speed-up over the best baseline: standard; own setups | 1.7; 1.5 | 2.2; 1.1 |

I ran those seeds twice, because a review then moved the fraud counts to their own upload segment. The first run had 98%, 94%, 99% and 106%, and 0.030 hours instead of 0.016 or 0.017 on typical seeds 0 and 2, where round 20 is
level with fine-tuning. No option changed between the two.

The gain is in the later rounds. The first pass is no faster, and with the full model the first 60 rounds are within about 2% of before, so the better baselines lowered two of the ratios.
