# Private heads that stay private

Figures are mean average precision (AP) on tuning data, one run each: 200 conflicting banks at round 30, unless stated. A global head gets 0.113.

**First version: independent heads.** A bank with no fraud, or with three rows, scored at chance. A head needs something to be shrunk toward.

**Second: a shared center plus a private residual.** Both followed the same direction, and the bank uploaded the center's. This gave 0.180, and
was robust: a shrinkage of 0.003 to 0.03 changed it by 0.002, and so did 20 extra steps on the head before a round. But the residual is the sum of
those same directions. The cosine between one upload and the private residual was 1.00 uncompressed and 0.80 at 1 bit. I had reasoned that any
gradient reveals something; this one revealed the head itself. The last commit with it is c6f491b.

**Third: a fixed prior plus a private residual.** The center need not be learned. If it is fixed and not zero, the encoder learns features for
which it is a good head. The fraud model's prior has alternating signs and the bias of the base rate. Nothing is uploaded for the head or the
auxiliary vector, and it costs nothing:

| | Conflicting, 200 banks | Typical, 30 banks |
| --- | --- | --- |
| Learned center | 0.180 | 0.179 |
| Fixed prior of norm 1 (default) | 0.183 | 0.182 |
| Fixed prior of norm 2 | 0.177 | 0.176 |

The encoder's gradient still depends on the private head, as it must.

**After an absence.** Starting every round from a zero residual was as good as keeping it (0.179 against 0.178), and keeping 95% for each missed
round was worse (0.172 against about 0.180), because the features have moved. The residual decays like the cached direction, by 30% a missed round, so
the round's 20 steps refit it. Before scoring, every bank fits its head to the final encoder, including a bank that was never selected.

**Shrinkage by size.** Banks without a trusted fraud did worse with a private head than with the global one. They are small, and the final fit shrank every head equally, although the rounds scale a
bank's loss by its size. The penalty is now 0.2 / (1 + the batches that the bank's examples fill) in both. The final fit also follows the trusted rows, since no hypergradient depends on it.

| Final fit of one encoder, 600 banks, seed 100, round 80 | Typical | Its banks with under 32 frauds | Conflicting |
| --- | --- | --- | --- |
| Constant shrinkage of 0.02 | 0.176 | 0.102 | 0.138 |
| Constant shrinkage of 0.1 | 0.177 | 0.108 | 0.136 |
| 0.003 and 300 steps | 0.162 | 0.084 | 0.130 |
| 0.02, plus the trusted loss | 0.177 | 0.105 | 0.141 |
| By size, 200 steps | 0.177 | 0.108 | 0.139 |
| By size, plus half the trusted loss | 0.180 | 0.110 | 0.142 |

Weights of 0.3 and 1 on the trusted loss gave the same, so the fit reuses the hypergradient's 0.8.
