# Stages, and an evaluation that decides the delivered model

## Problem

Nothing checked the model that a run delivered.

- Small consortia ended below their best round. On 16 generated consortia of 8 to 22 banks (seeds from 100), the average precision (AP)
  usually peaked at 35-70% of the run, and the delivered model was up to 8% lower. The stop restored only the dense matrices.
- A warm start on unchanged tables lost up to 4%, and one by 4 of 22 banks lost 15-20%.
- Where the noise model confused frauds and errors, the stochastic, heavily penalized correction left groups at 0.2-0.65 of their frauds.

The trainers also had no place for such rounds: the stage was a float32 marker inside the scaling, tested in branches on both sides.

## Stages

`ServerStage` has three pure methods and `BankStage` one. A stage's small state is a tagged struct in the state's and the view's header;
large arrays stay in the state's arrays, so deltas, compaction and view parts needed no change. The extraction kept every bit: four rounds of
a cold start, a warm start and FedAvg gave the same arrays, models and metrics before and after. The audit passes a round's stored header to
`merge_round`. That supplies the `rounds.count` of its leader, which an extension changes, and makes a round of bf1bf5d recompute without a stage.

## Which loss

All figures are changes of the mean AP on test tables with 200 frauds a bank. I stored the models of 16 cold runs and their warm starts, with
each held-out row's outputs, and tried the rules offline. The first table picks the single best of six checkpoints (13 cold runs).

| Rule | Mean against the best checkpoint | Worst |
| --- | --- | --- |
| The stop of bf1bf5d | -1.7% | -5.2% |
| Likelihood of the label and its source | -1.0% | -2.9% |
| The same, tempered | -1.0% | -2.9% |
| Log-rank of each fraud label among the legitimate rows | -2.9% | -12.7% |
| The same, weighted by each source's estimated precision | -1.6% | -6.2% |
| Always the checkpoint at 70% | -0.7% | -2.2% |

I had expected a rank statistic to track AP best. It was the noisiest, and with four banks it preferred a model that was 12% worse than the parent.
A constant beat every selection, so picking one model is the wrong use of so few frauds.

The held-out loss keeps falling after AP has peaked: at one bank it improved by 21 nats while AP fell by 7%. Part of that is learning which
source gives a label. Among the late candidates, the correlation with AP was -0.36 for the tempered likelihood and -0.46 for the cross-entropy
of "has a fraud label", which is therefore used. Weighting banks by their fraud labels gave -0.40, and equally -0.50; the root in between
keeps a bank's noise independent of its size, and does not reveal the count.

The held-out trusted rows are not used. They have about two frauds a bank, and they must stay unselected for the quality estimate.

## Averaging instead of picking

Parameters are averaged, so the result is one model and scoring does not change. Weights are a prior times `exp(-loss / temperature)`.
These runs used the likelihood with the source, on the 16 consortia of 8 to 22 banks.

| Prior | Temperature 0.5 | 1 | 2 | 4 |
| --- | --- | --- | --- | --- |
| The rounds that a checkpoint stands for: worst | -1.7% | -1.1% | -1.4% | -1.7% |
| Equal for all checkpoints: worst | -1.5% | -1.8% | -2.5% | -3.1% |

The first prior's mean was about 0%, and it often beat every checkpoint. On 60 banks all eight were within 0.3%.

On IEEE-CIS, whose test rows are later than the training rows, a temperature of 1 chose late checkpoints: 20 banks agreed that the last model
had the lowest held-out loss, yet on seed 0 its AP was 0.432 against 0.459 at a quarter of the run. The dense layers cause that; early tables
under late dense layers gave 0.431. A significant difference on old rows is therefore not enough, and the temperature is 0.2 for each bank,
which makes the weights follow the mean difference. I chose that value from these curves, seeds 0 and 1 included, so IEEE-CIS is no
independent test of it. The plain mean of all checkpoints gave 0.459 there, but is the second row of the table above.

**That did not fix IEEE-CIS.** With the third revision of the method and this temperature, seeds 0, 1 and 100 deliver 0.431, 0.436 and 0.463;
the best checkpoints that I scored on the first two had 0.458 and 0.440. bf1bf5d delivered 0.432 and 0.439. A likely cause is that a card's frauds
come in bursts of similar rows, of which some are held out. `tests/stages/test_held_out_times.py` has such bursts: the run ends 24% below its fifth
round, against 3% without them.

**Long runs.** With 600 small banks and 136 rounds, the average had an expected AP of 0.1714 against 0.1770 for the last model: far-apart weights do not average. Its loss showed
that, but shows the same on IEEE-CIS, where the average ranks better. Keeping only the checkpoint at 70% in a horizon of over 90 rounds (53b9a38d) was withdrawn:
four banks with mostly false labels then lost 15% to 25% of their AP on three of four seeds, because they need the early checkpoints. The large network keeps no checkpoints.

## A declared time

Holding out the newest rows would take the most useful labels from training, and those whose frauds are not reported yet. The held-out rows are therefore every 13th hour, and
their weight falls with their age. Whole days would also separate longer bursts, but on every 13th day a new fraudulent merchant would not be learned.

On the bursts of that test (seeds 0 to 3), the run ends 15%, 14%, 2% and 6% below its fifth round, against 27%, 31%, 23% and 23% without `time`. The three banks hold out
about ten bursts in all. If a pattern changes for the last third of the history, the weighted loss prefers a model of the new pattern, and the plain loss one of the old.

## The parent

The proposal must beat the parent by 1.64 standard errors, whole or half. I first took the larger of the standard errors within and between
banks. That failed: a bank's term grows with the root of its size, so one large bank limits the ratio to about 1, and a full run did not replace
a parent of two steps. The target is these banks' rows, so only the variance within banks counts.

Four banks cannot see what the other eighteen lose, so the proposal's share is at most their share of the parent's banks. Blends lose less than in
proportion: a quarter of a model that was 12-13% worse cost 0.3-1.0%.

Conversely, a parent that four of eight banks had trained was often kept against a run with all eight, whose AP was 14% higher: the gain was
positive but within the margin. The margin therefore falls with the ratio of the banks.

On growing tables (25, 50, 75 and 100% of the rows of 8 banks, seeds 100 to 102), three warm starts raised AP from 0.091, 0.137 and 0.165 to
0.108, 0.172 and 0.181. Cold starts on all rows gave 0.118, 0.191 and 0.192. The margin is not the cause: without it they ended at 0.108,
0.170 and 0.180, and also without the doubled prior on fitted rows at 0.109, 0.182 and 0.179.

Three things made "the parent" differ from the model that had been delivered:

- Exports lacked the correction and the private heads' prior precision, which cost up to 6% of the AP. They are exported now, and an
  older export borrows the new run's precision.
- A large table is rounded to a quarter of its root mean square, which rounding raises by 0.26%. Each store would have scaled the table up by
  that much. A table that is on such a grid now keeps its step.
- The correction; see below.

## The trusted correction

Two Newton steps use the summed gradient and Hessian, with a free intercept at each bank. The change's prior has three variances (the logit's
scale, the segments' biases, the features), which maximize the evidence on a grid that includes 0.

With a cost of 2 nats for the segments' part, one more case of `test_latent_classes.py` passed. But the same cost let a gain of 2.2 nats switch
on a correction in the fourth warm start of seed 107, which lost 4.6% although the parent had been kept. The cost is now 4 nats for each part,
and the change is multiplied by `1 - exp(-gain)`, so that it grows from 0. That case stays open: its evidence is 2.8 nats.

## Cost

On `real-typical-100-30` with the `full` model, the four rounds took 0.59, 0.24, 0.13 and 0.12 s of CPU for each bank, against 0.17 s for a
training round. Their views had 2.2, 0.8, 0.4 and 0.03 MB, and their uploads 88 bytes, 40 bytes and twice 16 kB. A checkpoint adds 0.3 to 0.4 MB
to one delta, because its tables are rounded and sparse. AP went from 0.2164 for the last model to 0.2194; the checkpoint at 70% had 0.2190.

An evaluation round is several times as long as a training round, and happens once. The cutoff would have dropped the largest banks, so without
spare banks such a round waits for all.

## Not done

- An evaluation reads one cohort. With 600 banks the correction sees a tenth of the trusted rows.
- Adding the held-out trusted loss to the comparison would catch a proposal that confuses the classes.

## Results before the release of 0.2.0

The manual had these figures at f6df7e14. They were measured on earlier code.

`python -m benchmarks.learning.delivered_model`, in the simulator on an AMD EPYC machine, at commit `403d5bd`. Each cell is the range of the change in
mean average precision over generator seeds 0 to 4, which were not used for tuning. The best checkpoint is chosen on the test rows, among rounds
20% apart. Each warm start has another training seed, which alone moves a figure by a few tenths of a percent.

| Banks | Last training round against the best checkpoint | Delivered model against it | After ten warm starts on unchanged tables | After a warm start by 4 banks: at those; at all |
| --- | --- | --- | --- | --- |
| 8 | -3.5% to -0.7% | -0.6% to +0.5% | -1.2% to 0.0% | |
| 22 | -2.9% to 0.0% | -0.4% to +0.9% | 0.0% to +0.2% | -0.2% to +2.5%; -0.2% to +0.5% |
| 60 | -1.7% to 0.0% | -0.8% to +0.3% | -0.3% to +0.1% | |

One of these warm starts on unchanged tables replaced its parent, and its chain lost the 1.2%. With the `full` model and banks of real size, the four
rounds cost a bank the CPU time of six training rounds, 3.4 MB of downloads and 32 kB of uploads.
