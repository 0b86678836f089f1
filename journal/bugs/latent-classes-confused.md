# The likelihood confuses frauds and label errors (partly open)

**Found by.** An independent tester of the source model (a model).

**Symptom.** Four banks of 80,000 rows. If analysts label the large frauds, chargebacks the small ones, and legitimate
rows name neither, small frauds got 0.1-0.3 of their number. A source that depends on two columns left a channel at
0.1-0.5. If a source is exact at three banks and wrong at night at the fourth, that bank's night rows got 3-6 times
their frauds (9d71605: 5-7). If the best source errs at night at all banks, they got 3.0-3.9 times (9d71605: 1.0-2.0).

**Cause.** The noisy labels determine only the sum of a source's frauds and false positives, and the trusted rows had no
gradient on the false-positive logits. The regression had two causes. The penalty on a preferred source's
false-positive logits outweighed the trusted rows; without it, 3.0-3.8 became 1.7-1.9. cd0e201 also gave those rows less
weight; with full weight as well, it became 1.4.

**Fix.**

- The false-positive logits follow the trusted residuals, shrunk by their sampling noise. The penalty is at most 0.15 of
  its former maximum. The trusted rows' weight uses the same number of fraud labels as the priors.
- A source's assignment has up to three columns. From fraud labels alone, a column counts if nearly every source is
  almost absent from a value that has trusted frauds. A source of only false labels does not pass that test.

Night rows now get 0.65-1.3 times their frauds, and both sizes and the channels 0.9-1.1. Average precision (AP) is
0.96-0.98 of the true model's on seeds 0 and 1, from 0.44-0.93.

**Failed attempts.** AP is over that of the true model. Runs with mostly false labels vary widely with rounding.

| Attempt | Result |
| --- | --- |
| Count a preferred source's labels as confirmed | The source that is bad at one bank got worse |
| A sixth of the linear correction's prior | Night rows 1.7-2.3, and 3.4-3.5 with one bad bank |
| The trusted term from each minibatch | It enters the curvature; night rows up to 6.5 |
| 2.5 times the term | Some runs oscillate; night rows up to 10.7 |
| The term with the whole penalty | Groups' calibrations differ by 1.8-3.6 |
| No shrinkage and no penalty | A large bank with exact labels fell to 0.87 |
| A penalty of at most 0.1 with the former slope | One such bank predicted 0.55 of its frauds |
| 16 iterations of the private fit | No consistent gain |
| Weigh sources by rows in the test for segments | With false labels in one channel, 0.19-0.90 instead of 0.57-0.74 |

**Open.**

- With 96% false fraud labels and errors in every source, night rows still get 1.2 to 2.2 times their share in masked runs (seeds 0, 100 and 101), at an AP of 0.95 to 0.97.
  Holding the private intercepts at their prior in the first rounds made that worse, 2.0 for 1.2. A source that is bad at one bank has [another cause](private-head-learns-label-errors.md).
- If legitimate rows name no source, a gradual dependence on the amount gives one size half of its frauds.
- False labels that are confined to one channel, while legitimate rows name no source, give AP 0.5-0.8. The
  false-positive logits do not read the segment. A source of only false labels, with 90% of all, gives 0.7-0.97.

**Cost.** One or two more passes over the columns at a bank whose sources depend on one. If two sources have the same
random errors, a private head gives large amounts 0.59-0.79 of their frauds, against 0.78-0.85 before (three seeds).
On 20 generated banks, AP changed by -2% to +1% (two seeds each of `typical` and `disputed`).

**The exact correction.** The [evaluation](../evaluation-stage.md) refits the linear correction on the trusted rows by Newton's method. In
`test_each_channel_and_amount_range_is_calibrated`, a group had got this multiple of its share of the frauds: 0.26 with partly overlapping
sources, 0.63 and 1.7 with errors in one channel, 0.21 with 100 trusted rows, and 0.65 with equal random errors. The correction alone brought
the second and the fourth case within 20%; the third passed with the third revision of the method. Overlapping sources left one channel at
0.75, because the sources that are tied to a segment had to give 90% of the fraud labels. If there are several, half suffices now, and the channels of
seeds 0 and 100 differ by under 6%. With 85% or more false labels and about 100 trusted frauds, a group still gets
0.6 to 2.2 times its frauds.

**Test.** `tests/models/test_latent_classes.py`, in which those cases are expected to fail, and `test_source_assignment.py`.

**Sources that meet at a threshold.** The case `almost_no_trusted_frauds` kept flipping with unrelated changes. On training seeds 0 to 5, with and without masks, it passed once in twelve runs, and that run
was the test's. The small frauds usually got a fifth of their share, because three trusted frauds cannot show a partition. The labels can: along the amount, one source ends where the
other begins, at about the same rate. False labels would do that only by coincidence. `source_assignment.py` now accepts such a column, and ten of ten runs give both sizes 0.92 to 1.11 of their shares.
A source that overlaps another, or a categorical partition, still needs trusted frauds.
