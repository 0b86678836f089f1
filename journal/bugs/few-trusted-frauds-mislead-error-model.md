# Few trusted frauds misled the new error model

**Found by.** An independent tester of that model's fix (a model), and the rerun of an earlier tester's script on
untrained category values.

**Symptom.** With exact labels, sources split by amount and 1,000 trusted rows, one bank reached a quarter of the
attainable AP; earlier releases reached 0.8. With 200 trusted rows, the earlier script failed in 2 of 5 runs: safe
categories got as little as a tenth of their fraud rate.

**Cause.** The partition test needed two trusted frauds in one narrow bin, so one bank had no assignment while its
peers did. For the second case the cause is inferred, not isolated: the variance of the trusted gradient came from
about four frauds, none of them in the safe group, so their absence passed for a signal.

**Fix.** The keys that lack a source now also count together. The variance is at least that of the frauds that the
model expects, and five trusted frauds or fewer give no signal.

The first script passes on both failing seeds, with 0.87 to 0.97 of the AP; on one, small amounts still get only 0.36
of their frauds. The second passed 8 of 8 runs, in which the safe group's median still ranged from 0.2 to 2.7 times
its rate. A bank with almost no trusted frauds still finds no partition.

**Test.** `test_few_trusted_frauds_show_most_partitions_by_amount` in `tests/models/test_source_assignment.py`, and
`tests/models/test_trusted_signal.py`.

**Wrong guess.** In 8 further runs the second script failed once, and the code before the new error model also gave a tenth of the rate in
1 of 20 runs. So that model is not its cause, or not the only one. A single source's false positives and a safe group's frauds are
the same labels, and 200 trusted rows cannot separate them. That stays open.
