# A private head was fitted to rows that the encoder had memorized

**Finder.** An independent tester (a model).

**Symptom.** Three of 200 listed banks trained the large network on 52 columns. Their exports had 0.57 to 0.87 of the true model's average precision (AP), and those of equal banks that took no part 0.82 to 0.92.

**Cause.** The private heads' prior precision follows the evidence on the training rows. An encoder that has memorized them makes each bank look special, so the precision fell to its limit of 5.
[Lowering that limit for the other networks](../retraining-property.md) would have spread this: a limit of 5 cost `full` 3% on three equal banks with 52 columns, and `small` 1%.

**Fix.** With up to 50 banks, the first correction round of a new network also scores the held-out rows under 8 and 64 times the precision. The better one is delivered if it gains a standard error.
In the simulator, on such tables, the three banks rose from 0.66, 0.65 and 0.60 to 0.71, 0.71 and 0.70.

**Not taken.** Each bank could choose on its own held-out rows. With 50 frauds it would sometimes drop a head that it needs, and lose a tenth of its AP from one version to the next.

**Cost.** Three more fits of the head in one round. A bank that took no part gets the same prior, although its head could repair that network: it fell from 0.79 to 0.72.

**Open.** The large network is chosen by the listed banks, before any fraud is counted. On these tables `full` reaches 0.87.

**Test.** `tests/stages/test_head_prior.py`.
