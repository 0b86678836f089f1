# Each row of a burst counted as a fraud of its own

**Found by.** The developers.

**Symptom.** With frauds in bursts of 12 nearly equal rows, a run ended 23% to 31% below its fifth round, and up to 15% with a declared `time`.

**Cause.** The priors and the horizon follow the number of fraud labels, so 200 events counted as 2,500 and the network memorized them. The held-out rows share their bursts with the training rows, and so rewarded that.
Earlier attempts changed only which rows are held out ([evaluation-stage.md](../evaluation-stage.md)).

**Fix.** A bank measures its bursts (`models/fraud/bursts.py`): up to 40 fraud labels that are close to each other, and 2.5 times as far from any other. If the events are under 55% of the labels,
it reports their number, and draws no more fraud labels in a round. Runs of earlier revisions and the large network do neither.

Average precision over that of the true model, with three masked banks:

| | Seed 0 | Seed 100 | Seed 100, with `time` |
| --- | --- | --- | --- |
| Before, round 5 | 0.77 | 0.77 | 0.72 |
| Before, delivered | 0.49 | 0.54 | 0.61 |
| Only the count divided by 12 | 0.63 | 0.69 | 0.82 |
| **Also fewer rows in a round** | 0.88 | 0.92 | 0.89 |

Seed 101 gives 0.91. The count alone was not enough, because the server takes a round's rows for independent, so the prior grew only with the root of the burst size.

**The first version caused a regression,** which an independent tester (a model) found: with two columns, list prices and hours, independent frauds formed groups too, and cost 2% to 8%.
Such a group consists mostly of legitimate rows, so one with over twice as many of them as fraud labels is no burst.

**Cost.** Up to 13 ms at a bank, once in a run, and a pass over 30,000 legitimate rows if it has groups. Even without that pass, the share is 0.81 to 0.95 on `ieee-100`, 0.96 to 1 on `ulb-100`, and at least 0.89 on generated banks, so those runs do not change.

**Open.** A burst is not recognized if its rows differ much in a numeric column, if they are exactly equal, which cannot be told from discrete columns, or if the bank has far more than 8,000 fraud labels.
A declared `time` still helps there.

**Test.** `tests/stages/test_held_out_times.py`.
