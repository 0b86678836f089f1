# The fraud model: architecture, batches and speed

The model has to be cheap enough for 1,000 processes on one machine, strongly convex in its head, and able to learn from tens of rounds
rather than thousands of steps. Figures are mean average precision (AP) on seed 100 of the typical regime, 600 banks, one run each; runs differ
by about 0.003. Only figures within one table are comparable, because the evaluated banks changed during the search.

## Architecture

Central training on clean labels (PyTorch, Adam, 5,000 steps of 1,024 rows) showed what the architecture allows:

| Hidden widths | Activation | Frauds in a batch | AP |
| --- | --- | --- | --- |
| 64, 32 | ReLU | 25% | 0.142 |
| 64, 32 | ReLU | 6% | 0.153 |
| 128, 64 | ReLU | 25% | 0.148 |
| 128, 64 | ReLU | 6% | 0.163 |
| 64, 32 | SiLU | 12% | 0.157 |
| 64, 32 | GLU | 12% | 0.160 |
| 128, 64 | SiLU | 12% | 0.163 |
| 256 | ReLU | 12% | 0.151 |
| 64, 64, 32 | ReLU | 12% | 0.152 |
| 256, 256 | ReLU | 12% | 0.161 |

The share of frauds mattered as much as the width. AP is decided at the top of the ranking, and a balanced loss spends the model on the middle.
I had started from 25% and settled on 8%; 3% was no better in federated runs.

I changed the activation to `x (1 + x / sqrt(1 + x^2)) / 2`, which is shaped like SiLU and which numba vectorizes, because of that table. In
federated runs it then gained nothing I could measure: 0.1285 against ReLU's 0.1283 at round 40, and 0.172 against 0.170 at round 60. It stayed
because it costs the same in a fused loop and has the second derivative that the hypergradient assumes.

| Federated, one change | AP before | AP after |
| --- | --- | --- |
| Widths 64, 32 to 128, 64 (clean labels, round 40) | 0.129 | 0.138 |
| Extra inputs: absolute values / hinges / sines (the same) | 0.129 | 0.132 / 0.121 / 0.122 |
| Squared ReLU (the same) | 0.129 | 0.128 |
| Embedding table of 4,096 / 65,536 rows instead of 16,384 (round 30) | 0.158 | 0.159 / 0.159 |
| Full model: widths 512, 256 / 256, 128 / 128, 256 instead of 256, 256 (round 30) | 0.167 | 0.167 / 0.163 / 0.159 |
| Full model: embedding width 4 instead of 8 | 0.167 | 0.167, and 0.148 against 0.142 at round 15 |
| Full model: twice the batch | 0.167 | 0.167 |

A larger batch gains nothing here because the median generated bank has about 100 frauds, which 20 batches already repeat six times. That may
differ at banks of 2M rows and more; I did not measure it.

## The weight model

With one weight per source and label the run reached 0.161 at round 60. Adding a linear function of the normalized features, per source and
label, gave 0.168. Scaling those features by 3 or 10 made it unstable (0.161, 0.134). The per-bank offsets changed nothing on the typical regime
(0.1675 without, 0.1677 with); they are kept for sources that are bad at only some banks, where I did not isolate their effect.

The features are constants to the weight model. Otherwise the encoder's training gradient would lower the loss by down-weighting hard rows.

## Speed

A round touches a few thousand of the full model's 1.2M embedding rows. A `Sample` draws all 20 batches first and maps the active rows to compact
blocks, so no local step sees a vector of 5M values. The noisy and the trusted rows share one forward pass, and the three encoder terms share one
backward pass, because each is a different gradient of the same features.

The first version was plain NumPy, with one-hot matrices for the per-segment head. Per-call overhead and temporaries made up most of a step.
Fusing the gather, the activation and the three grouped products into numba loops took a small-model evaluation from 875 to 595 microseconds under
the profiler, and a 40-round search run from 20 to 14 s. The matrix products stay in BLAS. The current rate is in `docs/algorithm.md`.

## Calibration

Training gives frauds 8% of the loss at every bank, so a bank must add its own base rate. Noisy labels overstate that rate, and 2,000 trusted rows
hold two frauds at the rarest banks, so the shift is a posterior mode: trusted rows as the likelihood, the noisy rate as the prior. The prior's
bias remains: with noisy labels the scores sum to 4-13% more than the frauds, and with clean labels to within 1%.

I tried four remedies on one trained model (600 typical banks, seed 100), and at first adopted none:

| Calibration | Scores over frauds, under 0.003 | Over 0.3 | All | Log loss x 1,000 |
| --- | --- | --- | --- | --- |
| As built | 1.65 | 1.00 | 1.08 | 19.54 |
| A prior deviation of 1 instead of 0.7 | 1.51 | 1.00 | 1.04 | 19.56 |
| The prior moved by the consortium's ratio of trusted to noisy rates | 1.41 | 0.99 | 1.00 | 19.54 |
| A slope for each bank, with a prior deviation of 0.15 | 1.52 | 1.09 | 1.08 | 19.51 |
| A fixed slope of 1.1 | 1.36 | 1.13 | 1.08 | 19.46 |
| For comparison, each bank's shift fitted to its test rows | 1.53 | 0.98 | 1.00 | 19.35 |

The ratio removes the bias of the total, but a bank's total is off by 31% from its few trusted and test frauds anyway, and each bank would have to reveal how wrong its labels are. The fixed slope
fits this generator: it raised the log loss on another. Most of the excess in the lowest scores is in the shape of the model's logits, which no shift corrects.

The ratio was adopted later, since an aggregator sees the weight model's gradient, which reveals more about a bank's labels than two counts do. On 14 trained models from three generators, with a prior deviation of 0.4, it took the
total from 0.97 to 1.13 times the frauds to 0.95 to 1.07, and lowered the log loss of 13. The deviation stays 0.7, because real banks may differ more, and because the baselines have no ratio.

The excess in the lowest scores is not a cost of federation or of noise: central training on the true labels has 1.4 to 1.5, or 1.3 to 1.4 with an intercept for each bank. Banks with rare frauds need a steeper slope than those that
supply most of the frauds. These remedies were not adopted:

| Typical, seed 100: scores over frauds | Under 0.003 | Over 0.3 | Why not |
| --- | --- | --- | --- |
| The ratio alone | 1.35 | 1.08 | |
| A slope for each bank from its weighted noisy rows | 1.20 | 1.15 | Those rows were trained on. On a set of 12 banks with private heads, the highest scores went from 1.30 to 1.53. |
| The same without the weights | 1.74 | 0.72 | False positives flatten the slope |
| One curve for the consortium from the trusted rows, with a slope that depends on the fraud rate | 0.93 | 1.11 | It needs an exchange on the averaged model and a non-linear export, for 0.2% of the log loss. With private heads it was worse than the ratio alone on all three sets. |

The two counts first shared the segment of the other statistics. A review showed that one dishonest bank of 16 could then move the ratio from 0.71 to 0.07 or 9.8. With their own norm limit it moves to 0.50 or 0.84.
