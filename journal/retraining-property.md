# How often a retraining promotes a worse version

**Question.** Three bugs installed a much worse model while the comparison reported no loss. Each needed an ordinary change that no test made.
`python -m benchmarks.learning.retraining` draws 4 to 7 banks (even or up to 30 to 1, either head, with or without trees) and one change, retrains, and
judges the promotion by the true probabilities. Its limits: no promoted version loses 3% of the mean AP, or 10% at a bank with 200 frauds, and one that gains 3% is promoted.

**First result.** Seeds 0 to 92, run through the benchmark's functions; there was no time for 200. The fixes were developed on seeds from 100. Banks whose own extract is wrong are left out.

| Change | Promoted | Mean change of AP | Worst consortium | Worst bank | Violations |
| --- | --- | --- | --- | --- | --- |
| Absent bank | 9 of 12 | +0.2% | 0.0% | -2.2% | 0 |
| Added category | 12 of 12 | +9.3% | -1.3% | -22.3% | 1 |
| Added number | 12 of 12 | +11.2% | +1.4% | -11.8% | 2 |
| Grown tables | 12 of 12 | +8.2% | +1.8% | -3.6% | 0 |
| Shifted number | 12 of 12 | +0.5% | -1.2% | -5.8% | 0 |
| Wrong trusted column | 11 of 11 | +1.2% | 0.0% | -1.6% | 0 |
| Trusted frauds of one channel only | 11 of 11 | +10.7% | -3.5% | -6.5% | 1 |
| Wrong training labels | 11 of 11 | +6.3% | -2.4% | -13.4% | 2 |

**The limits are missed in 6 of 93.** Five cost one bank 11% to 22%, and one cost the mean 3.5%. No clearly better version was rejected. The three rejected ones were cold starts
without a bank, which would have lost 13% to 36%.

A second pass over those seeds on 73dc872 also had 6 violations: 32, 39, 55, 72, 73 and 88. Four cost one bank 12% to 24%, and three the mean 3.1% to 3.9%. Two are cold starts, which no rule for restarts can help.
In 39 and 55 one bank's labels were wrong, and the comparison even found a significant gain; I did not check whether that bank's vote caused it.

## The cause

All six have a newly trained network. Each drawn bank has a narrow pattern of its own, which one training finds and the next misses: a cold start after a shift by one day
cost one bank 25% on seed 102. The generator's consortia show it too. In 20 restarts of six banks on tables that grew by 5%, one bank lost 10% to 26% five times.

**The comparison cannot see it.** I recorded each bank's own paired difference, in standard errors, beside its true change of AP: 126 banks of retrainings on seeds 102 to 137. The correlation is 0.33.
The six that lost 5% to 13% were at -0.6 to +0.8, and three of the four below -1 had gained. A vote of harmed banks would therefore reject at random. A bank's hundred held-out frauds are too few.

## What failed

A restart would have to forget less. I tried starting it from a mix of the parent's encoder and the random one (shrink and perturb), and averaging the result with the parent.

| Restart | Drawn consortia: mean, worst bank | Generator, four restarts in a row, against a cold start | Generator, an added column |
| --- | --- | --- | --- |
| **From the random encoder** (kept) | 15 seeds: +7.3%, -17.7% | +1.3%, +0.2%, -1.3%, -1.2% | +41%, +19%, +14%, +3.5% |
| With half of the parent's, averaged unless that is worse | 15 seeds: +9.9%, -3.6% | -5.7%, -0.7%, -8.5%, -4.6% | +19%, +5%, +9%, +2.4% |
| With a quarter of it | 8 seeds: +5.4% (before: +4.4%), -13.4% | | |
| From the random encoder, always averaged | 8 seeds: -19%, -43% | | |
| The same, averaged unless that is worse | | +0.8%, +0.1%, -1.2%, -0.7% | +41%, +20%, +13%, +3.2% |

Each figure is one run in the simulator. On the drawn seeds, half of the parent was always delivered without averaging. The chains are `drifting-100`, `drifting-102`, `typical-113` and `disputed-101`, from 80% of the rows; the added columns are on `drifting-100`, `typical-113`, `disputed-101` and `irregular-111`.

Half of the parent removed every violation on the drawn seeds, and I nearly kept it. Those consortia are undertrained, so any memory helps. The generator's are stopped before they fit their false labels,
and the same memory accumulates those, and hides a new column. The held-out loss cannot choose between the two cases, because it rewards fitted false labels. Averaging alone changed neither the mean nor the worst bank (-20% against -26%).

## The second attempt

I took the six cases apart instead of changing the restart. In 39 and 55, the bank with wrong labels was silenced in every round, as intended, so the restart [had lost it](bugs/restart-forgets-absent-bank.md).
The other four have private heads. Their prior precision sat at its limit of 40 throughout, and a run reached a third of the true model's AP, on a steep part of its learning curve.

Each row is four trainings without trees on the first tables of seeds 73 and 88. The deviation is that of one bank's AP between them, and is itself uncertain by about a fifth.

| Change | AP | Deviation | Six generated consortia, two trainings each |
| --- | --- | --- | --- |
| None | | 8.6% | |
| A limit of 16 | +9% | 5.8% | |
| **A limit of 10** | +11% | 4.8% | |
| A limit of 5 | +13% | 4.1% | -0.5% to +1.5% |
| `prior_scale = 0.3` | +20% | 2.9% | -9% to +1% |
| Random initial weights of the ramps | +11% | 5.3% | -8% to +1% |
| Four times the legitimate rows | -6% | 9.3% | |
| A census without secret factors | -4% | 3.3% | |
| Factors with a deviation of 0.6 instead of 1.7 | -3% | 7.3% | |
| The same with a limit of 10 | +10% | 3.4% | |

The limit of 5 also gave -0.6% to +2.2% on eight further consortia of 6 to 20 banks, and +15% on `conflicting`, one run each. It had three costs.

- A bank with a wrong label column fell from 0.19 to 0.09. Such a bank now keeps the limit of 40.
- Equal banks with 52 columns lost up to 3%. The evaluation now [tests the precision](bugs/private-head-fits-memorized-rows.md).
- Where one of four banks has label errors of its own, the shared head gave those rows 1.6 to 2.0 times their frauds on three seeds. With 10 they get 1.2 to 1.4, as with 40, which is why I chose 10. A stronger prior for that bank during training did not help, and a very strong one made it 5 to 8 times. That bank's own head gives 6 to 8 times under either limit.

The large network keeps its limit of 5. On public data, with all fixes since 16a64fb and one run for each of three splits, `ieee` went from 0.526, 0.501 and 0.505 to 0.527, 0.514 and 0.513.
`ulb`, which has 142 test frauds, went from 0.791, 0.736 and 0.770 to 0.787, 0.728 and 0.769, before [the last of them](bugs/small-bank-gets-weak-prior.md). The other two sets were not measured.

Two more ideas failed. The same initial weights for the old columns, after one is added, left three of four cases in violation. A lower limit in the final fit alone gained 5%, so the encoder must train under it.
A more precise census would reveal more of a bank's count to whoever compares sums, so I left it.

**Result: the limits are missed in 6 of 200,** seeds 0 to 199: 17, 50, 57, 151, 185 and 194. On seeds 0 to 92 that is 3 instead of 6, which chance could also give. Those seeds include the two on which I chose the limit.
No clearly better version was rejected, except cold starts without a bank.

| Change | Promoted | Mean change of AP | Worst consortium | Worst bank | Violations |
| --- | --- | --- | --- | --- | --- |
| Absent bank | 18 of 25 | 0.0% | -0.9% | -3.4% | 0 |
| Added category | 25 of 25 | +10.7% | -2.5% | -8.6% | 0 |
| Added number | 25 of 25 | +10.6% | -5.4% | -16.3% | 3 |
| Grown tables | 25 of 25 | +8.6% | -1.2% | -8.4% | 0 |
| Shifted number | 24 of 25 | 0.0% | -4.0% | -17.8% | 2 |
| Wrong trusted column | 24 of 25 | +0.5% | 0.0% | -2.7% | 0 |
| Trusted frauds of one channel only | 25 of 25 | +12.4% | +2.9% | -4.3% | 0 |
| Wrong training labels | 25 of 25 | +1.5% | -3.7% | -9.1% | 1 |

**Open.** The limits are still missed. In the cases that I looked at, a new network lost part of one bank's pattern (185, 194), or the shared model did not change at all (151). There the tables grew by a quarter, and the kept trees
lost 6% and 9% at two banks, while the network alone did not. They read a card's row count, which probably tells them the bank, and that count had grown.
Scoring with both networks would halve the first kind of variance, but doubles a model's size and the time to score a row.
