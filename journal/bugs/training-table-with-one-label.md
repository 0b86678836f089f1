# A training table with one label gave wrong fraud rates

**Found by.** An independent tester (a model), on banks with a true fraud rate of 2.5%.

| Bank | Scores over the truth | Cause | Fix | Now |
| --- | --- | --- | --- | --- |
| 20,000 rows without a fraud label; 2,000 trusted rows | 0.002 | The smoothed label rate was 1 in 20,000, so the trusted table passed for enriched 490-fold | A table without both labels has no rate that another could exceed | 0.93 to 0.98 |
| The same with 1 to 5 stray fraud labels | 0.00 to 0.01 | The same; the first fix had only moved the limit | Nor has one with under 20 fraud labels and under a quarter of the trusted frauds, if those are an ordinary share of their table | 0.84 to 0.99 |
| Only fraud labels; 3,000 trusted rows | 36 | The prior was a rate of 1, beyond the reach of the trusted rows | It counts as a table without rows | 0.91 |
| Up to 5 training rows and 20 trusted rows | 3.7 to 14 | The prior was one fraud in the legitimate rows plus one | Plus 100 | 0.36 to 0.69 |
| One fraud label and one legitimate row; 3 trusted rows | 5 to 13 | With both labels, their raw odds were the prior | From revision 6 on, those odds are shrunk toward 1%, which matters only for a handful of rows | 0.6 to 3.0 |
| Two fraud labels and no other row; 3 trusted rows | 0.01 to 0.09 | The logits were centered on those frauds | From revision 6 on, they are not centered | 0.3 to 0.8 |

The consortium's own rate would be a better prior, but the banks do not reveal their rates.

**Open.** A table that has lost nearly all of its fraud labels, and still has 20 or a quarter of the trusted frauds, can make the trusted table pass for enriched.
The logits of a bank with two legitimate rows are centered on those, so its scores were 0.05 to 0.9 times the truth on three seeds. `export` calls such rates uncalibrated.

**Test.** `tests/models/test_one_class_banks.py`.
