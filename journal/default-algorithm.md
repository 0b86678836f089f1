# The default algorithm

The goal is to close 90% of the gap between each bank alone and pooled clean labels, in few rounds, without tuning. This entry is the search, on
seeds 100 and up. `docs/algorithm.md` has the result and the ablation on seeds 0 to 2. Variance reduction and private heads have their own entries.

Figures are mean average precision (AP), one run each; differences under 0.003 are noise. Unless stated they are for 600 typical banks, cohort 30 and
the small model, with simulated quantization noise, evaluated on 200 banks with fraud rates above 0.5%. Pooled clean labels get 0.211 there. Each
row changes one thing against the best setting at that time, so rows are not comparable with each other.

## What gained

| Change | Round | Before | After |
| --- | --- | --- | --- |
| Learned example weights (clean labels: 0.179) | 60 | 0.125 | 0.167 |
| Hypergradient added to the encoder's direction | 15 / 60 | 0.129 / 0.167 | 0.139 / 0.168 |
| Training gradient added to the encoder's direction | 60 | 0.154 | 0.168 |
| Spectral step instead of server Adam | 30 | 0.142 | 0.157 |
| Moving average instead of the last iterate (clean labels) | 60 | 0.156 | 0.178 |
| 3 or 4 bits instead of 1 on the dense blocks | 30 | 0.158 | 0.163 |
| Training loss weighted by the bank's frauds | 120 | 0.185 | 0.190 |
| Weight decay of 0.1, 30 banks | 80 | about 0.10 | 0.166 |

**The spectral step.** With 100 rounds the server has 100 steps, so each must move every direction that the gradient knows about. Equalizing the singular
values of the momentum does that. Shampoo was no better than noise (0.160) and needs more state. Dividing by the running mean singular value, rather
than the current one, lets the step vanish with the gradient, which the quadratic tests need.

**Weighting banks.** The run stalled at 0.185 and then got worse, while pooled training still improved after 7 epochs. Half the banks have under 100
frauds, and equal weights overfit those. Weighting the whole upload by size gave only 0.002, because it also discards most trusted frauds. Weighting the
training loss alone gave 0.005. It costs early progress: 0.150 against 0.158 at round 20 with 30 banks.

## Untuned on other data

Settings found at 600 banks were a disaster at 30: AP peaked at 0.154 in round 20 and fell to about 0.10 by round 80. No constant suits both, since the best
weight decay was about 0.1 for 30 banks and under 0.01 for 600. The server cannot see bank sizes, but each bank can upload the share of its round's draws that
were new. Their sum gives the number of distinct examples, and with it the number of epochs.

| Weight decay | 30 banks, early | 30 banks, late |
| --- | --- | --- |
| None | 0.154 (round 20) | 0.129 (round 40) |
| 1 / sqrt(examples) | 0.154 (15) | 0.160 (60) |
| 6 / examples^0.75, with a server step on the head that proved unstable | 0.099 (15) | 0.058 (60) |
| 2.5 / sqrt(examples), growing with the epochs | 0.158 (20) | 0.168 (80) |

I then wrote a second, unrelated generator (8 to 40 banks, 6 to 60 numeric columns, 3 to 10 sources, strong category effects) and ran the real codec on three
of its data sets. The default beat FedAdam with fine-tuning, whose options were not retuned, on all three: 0.125, 0.184 and 0.625 against 0.073, 0.069 and 0.594 at
round 60. But the embedding's step was too small early and too large late. Making it shrink with the epochs, together with more weight decay, gave 0.135, 0.187 and
0.667 and changed nothing at 600 banks. Those three sets were thereby tuned on, and are not evidence for the final defaults.

The head's step is limited by a curvature estimate that costs one more evaluation a round. It rarely binds on the fraud data; it is
there for other models.

**Long runs.** On the set with 20 banks and 30 mostly irrelevant columns, the final setting still fell from 0.150 at round 30 to 0.112 at 120 and 0.068 at 480. Two things happen: the
dense layers overfit, and the embedding, whose step shrinks while its decay does not, fades.

| Change, AP at round 120 | That set | 40 banks, weak category effects |
| --- | --- | --- |
| None | 0.112 | 0.194 (cohort 15) |
| Twice the weight decay / ten times the ridge | 0.109 / 0.121 | |
| No hypergradient in the encoder | 0.133 | |
| The embedding's decay shrinks with its step | 0.138 | 0.178 |
| Outer steps shrink quadratically after 40 epochs | 0.117 | 0.191 |

I took the last, which harmed no set, and made it wait for round 40 too, since a tiny consortium passes 40 epochs before it has learned anything. It limits the damage and does not remove
it: round 480 now gives 0.096. Keeping the best model by held-out loss would be the real fix. It needs two models scored on the same rows, and so a second download.

## What did not work

| Idea | Result |
| --- | --- |
| Dropping the Hessian term from the encoder's direction | 0.158 against 0.157: no effect, so the exact hypergradient stays |
| Training the head on the trusted rows too | 0.167 against 0.168 |
| Local momentum; Nesterov at the server; a decaying server step | All within 0.005, none better |
| Small local steps on the head, multiplied by 3 at the server | 0.194 against 0.189 once. With heavier losses it diverged 5 times in 80 rounds (0.165): local steps already solve the stiff directions, so a factor above 2 overshoots them |
| A local encoder step of 2 instead of 0.5 | 0.175 against 0.183 |
| Cohorts of 10 and 5, at equal uploads | 0.190 and 0.187 against 0.188 |
| A cohort of 60 | With the real codec, round 100 equals round 160 of a cohort of 30 |
| 240 rounds instead of 120, before banks were weighted | 0.185 both |

On seed 100 the final setting reaches about 0.19 of 0.211, and with clean labels a close variant reached 0.196. So label noise explains about a third of what is left. I did not
find the rest. Pooled training uses each fraud equally often and makes 30,000 steps.

## A second search: the plateau at 600 banks

Everything above describes the default up to commit `6d8e1d3`. It closed about 80% of the gap on seed 100, so I searched again, with the real codec. Figures here are AP x 1,000 on
every second bank, one run each; runs differ by about 1.5. On typical seed 100, pooled clean labels get 172 on those banks.

I first assumed that the server's steps were the limit, and tried better preconditioners; none gained. Then that it was overfitting; but more weight decay hurt and a shorter average
was no worse. The first run to leave the plateau was one with smaller local steps. The limit was drift.

| Adopted change, against the best setting at that time | Round | Before | After |
| --- | --- | --- | --- |
| A global head starts at the base rate's bias instead of 0 | 10 / 30 | 90.7 / 130.4 | 103.7 / 131.0 |
| And with feature coefficients of norm 2 | 10 / 30 | 103.7 / 131.0 | 105.7 / 136.3 |
| Local steps shrink over the rounds (`variance-reduction.md`); conflicting seed 101 / typical seed 102 | 160 | 117.8 / 193.8 | 125.6 / 198.8 |
| Banks of high weight take up to 4 times the local steps, each as much smaller | 15 / 160 | 119.3 / 156.8 | 124.4 / 160.0 |
| The same on conflicting seed 100 | 15 / 160 | 62.8 / 93.6 | 68.1 / 95.8 |
| A bank's weight saturates later: at 4,800 frauds instead of 1,120 (3,200 adopted) | 160 | 152.0 | 155.3 |
| Server momentum rising from 0.5 to 0.9 instead of 0.7 (a start of 0.6 adopted) | 15 / 100 | 124.5 / 156.3 | 124.3 / 158.6 |
| Spectral damping of 0.08 instead of 0.15, with a momentum that starts at 0.5 instead of 0.7 | 15 / 100 | 122.8 / 155.7 | 124.3 / 158.6 |

The last two are close to noise. The head's start is part of the model, so the baselines get it too. The references do not read it.

**Extra steps.** Banks with over 2,000 frauds hold 35% of all frauds and have up to 8 times the mean weight, but drew the same 640 frauds a round as a bank with 14. Only shrinking their step
size, without more batches, lost the gain (117.4 against 124.1 at round 15), so it comes from the data. The price is time: the slowest bank computes up to four times as long.

| Old / new default | Round 10 | Round 30 | Round 160 | Round 320 |
| --- | --- | --- | --- | --- |
| Typical, seed 100 | 90.7 / 110.9 | 130.4 / 143.7 | 153.1 / 162.1 | 155.7 / 163.0 |
| Conflicting, seed 101, not used until the end | 76.5 / 88.0 | 98.7 / 102.8 | 118.9 / 125.6 | 120.0 / 124.8 |
| Typical, seed 102, likewise | 112.4 / 140.8 | 163.8 / 175.0 | 192.5 / 198.8 | |

With the `full` model, a close variant reached 122.9 against 108.9 at round 15, and 154.7 against 148.9 at round 60. With private heads on conflicting seed 100, one reached 108.3 against 97.9 at round 15,
and 137.0 against 134.8 at round 100.

The reported seeds, where less of the gap was left, gained less: on typical data 8 at round 25, and 3 at round 160. With 30 banks they gained 2 at round 25 and lost 3 at round 100.

**Small consortia again.** The best setting at 600 banks overfitted a set of 20 banks: 121 at round 40, against the old default's 150. Four things repaired that. The head's norm is 2 rather than 3. The extra
steps stop once a bank has used its examples (152 to 172 by itself). Weight decay sets in with the square of the epochs. And the schedules of the local steps and the momentum advance only in rounds whose
banks have no cached direction.

| Old / new default | 20 banks | 20 banks | 30 banks | 60 banks | Second generator: 20 banks | 40 banks | 8 banks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Round 15 | 125 / 131 | 150 / 175 | 94 / 102 | 266 / 276 | 113 / 116 | 187 / 189 | 614 / 608 |
| Round 40 | 137 / 141 | 150 / 167 | 103 / 104 | 286 / 283 | 139 / 141 | 185 / 196 | 655 / 640 |
| Round 60 | 139 / 142 | 151 / 172 | 106 / 104 | 291 / 282 | 132 / 133 | 190 / 198 | 657 / 648 |

All seven were tuned on. At round 60 four gain, and three lose 1% to 3%. Long runs still overfit, a little more than before: the second generator's 20 banks go from 140 at round 30 to 111 at 120 and 93 at 480,
against 141, 121 and 104.

| Not adopted | Result against its control |
| --- | --- |
| Shampoo's factors around the spectral step, exponent 1/8 or 1/4 | 128.3 and 122.2 against 130.4 at round 30 |
| Whitening by the exact covariance of each layer's inputs, as in K-FAC, at no cost in bytes | 130.7 against 130.4 at round 30; 156.8 against 158.3 at round 140 |
| Normalizing the step by neuron; other ratios of the two layers' steps | 153.5 to 158.0 against 158.2 |
| 40 local steps at every bank | 117.2 against 107.8 at round 15, 143.4 against 142.7 at round 60, for twice the arithmetic |
| Three times the legitimate rows in a batch | 144.1 against 142.7 at round 60; on conflicting data 83.5 against 84.6 |
| Server momentum on the head; a decaying server step on the head | 127.8 against 130.4; 154.7 against 154.5 |
| Adam on the embedding's rows | 148.3 against 148.1 at round 60 |
| Momentum on the embedding, which adds 20 MB to the full model's state | 163.1 against 160.4, but 96.5 against 98.0 on conflicting data |
| An L1 penalty on the embedding | 163.1 against 161.1; 99.6 against 99.8 on conflicting data; 628 against 648 on the set with informative rare categories |
| No compression | 152.1 against 152.0, and later 161.7 against about 160.7, so more bits for any segment can gain little |
| A longer or a shorter moving average | 156.6 and 157.4 against 158.2 |
| Twice the hypergradient, with a half-life of 100 contributions | 144.0 against 152.0 |

Setting the rows of rare categories to zero after training changes neither our model (154.5 both) nor the pooled one (171.4 against 172.0) much. That suggested the L1 penalty, which would have been a
fit to this generator. I did not try to keep the best model by held-out loss, nor to shrink the first round's histograms.

`overfitting.md` has the later work on long runs, which replaced the weight decay and the annealing described here.

## Divergence

A cohort's held-out loss is noisy, because a bank holds out about two frauds. The test compares it with its moving average, which also acts as a prior, so that one badly scored fraud
triggers nothing. The rollback target is the moving average of the parameters, which exists anyway; it takes in a point only after a cohort has scored it. In the unstable runs above, the
rollback turned what would have been a lost run into 0.165. No run with the final defaults that I inspected has triggered it.

The loss first shared an upload segment with the other statistics. One bank could then spend that segment's whole norm limit on its loss and force a rollback, so it has its own.

## Warm starts

Restarting from a model with an AP of 0.174 on other banks gave 0.133 after one round, and took 20 rounds to recover. Keeping the weight model gave 0.154. Starting at 0.3 of the step
size as well gave 0.175, and no later round fell below 0.171.

## A regression that the baseline commit contains

For 22 minutes the encoder's shapes were not passed to the algorithm, which then treated the encoder as one vector and lost the spectral step: 0.105 instead of 0.167 with 30 banks. My
search built the algorithm directly and did not notice. I first blamed the codec's norm limit; runs without compression and with 16 times the limit ruled that out.
