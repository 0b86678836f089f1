# Small consortia in long runs

On a set of 20 banks with many irrelevant columns, average precision (AP) fell by a fifth from round 30 to 120 and by a third by round 480. More rounds should not cost quality, and a consortium cannot tune.

Figures are AP x 1,000 with the real codec, the small model and a global head, one run each. Runs on a small set differ by about 2%. "Before" is commit `7162e1c`.

## Data

I wrote a third generator, which is not in the repository. Its fraud follows rules, a linear function, products, a small network or radial clusters. It has 8 to 80 numeric columns, of which all or few matter, no to strong
category effects, 2 to 20 sources, and five noise processes. Five of its sets were tuned on. Eight, drawn at the same time, were not run until the settings were chosen.

| Tuning set | Generator | Banks | What matters |
| --- | --- | --- | --- |
| U1, U3 | Second | 20, 8 | 10 of 30 and of 60 columns; categories above all |
| U2 | Second | 40 | All 6 columns; weak categories |
| A | Third | 4 | 8 of 12 columns; no category |
| B, D | Third | 12, 16 | 10 of 50 and 12 of 16 columns; strong categories |
| C, E | Third | 10, 100 | Linear in 12 of 25 columns; clusters in 9 of 24 |
| T4, T8, T30, M (five sets) | Ours, seeds 100 to 114 | 4, 8, 30, 20 | Every column, in conjunctions |
| S4, S12 | Ours | 4, 12 | The same, with 1,000 and 700 frauds in all |

## The cause

The overfitted first layers had flat spectra: on B the 1st and the 21st singular value were 1.62 and 1.35. The spectral step moves every direction equally far, so weight decay only caps the singular values, and directions
of pure noise reach the cap too. That is why twice the decay had not helped. A penalty must be added to the gradient before the equalization, where it competes with the gradient's size.

| Round 100, one change | U1 | U3 | A | B | C | D |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 116 | 661 | 154 | 96 | 98 | 187 |
| Ridge penalty in the gradient, 0.1 / n for n distinct batches | 143 | 712 | 147 | 126 | 146 | 198 |
| Group lasso on the first layer's rows, in the gradient | 151 | 728 | 131 | 122 | 149 | 197 |
| The same as a proximal step after the equalization | 110 | 673 | 167 | 97 | 129 | 188 |
| Gaussian noise of 0.4 on the inputs | 147 | 673 | 150 | 118 | 113 | 190 |
| A constant ridge penalty on the embedding instead of its decay | 143 | 670 | 136 | 110 | 102 | 169 |

My first guess, that this settled it, was wrong. A ridge penalty of 0.15 / n took T30 from 134 to 115 and T8 from 135 to 93, because there every column matters. And no ridge penalty suits every embedding:
at 1 / n, U1 got 110 and U2 199; at 0.2 / n, in a close variant, 151 and 142.

Both need a penalty that spares what the data supports:

- **The embedding has an L1 penalty** instead of decay. Its size is a multiple of one fraud's gradient, so it acts as a minimum count. Against the ridge penalty of 1 / n: U1 110 to 122, U3 630 to 657, T8 143 to 151, U2 199 both.
- **The first layer's rows have a ridge penalty that grows as a row's norm falls** relative to the others. At similar results on U1 (175 against 176), it kept T8 at 142 against 136 and raised B from 140 to 151, compared with a plain ridge penalty on those rows.
  On the second layer too, it lost 4%.
- **Annealing starts earlier:** at 25 epochs instead of 40, and from round 13 instead of 40. By itself, a start at 20 took T30 from 125 to 133 and B from 140 to 147, and U1 from 157 to 147.

## The strengths are a compromise

Simple truths (A, C) want a strong penalty however few the examples. Ours, with as few, collapsed to a first layer of rank 1 under 1 / n: T4 fell from 52 to 24. At 600 banks, 1 / n cost 2 to 4 on conflicting data. So the
dense penalty levels off for small n and falls as 1 / n^2 for large n.

I got the weight decay wrong twice. Commit `10d1f01` kept it at 0.14 beside the new penalty, and the demo fell from 171 to 149. On the M sets, drawn to look into that, it was 5% below the old default, and 10% above without the input
penalty. `793fb75` lowered it to 0.03. That also weakened the decay of the weight model, and a set from a fourth generator (8 banks, 24 relevant columns, more false positives than frauds) fell from 224 to 181.

| Round 110 | That set | M, two sets | 12 of our banks | D |
| --- | --- | --- | --- | --- |
| 0.03 for both (rounds 70 to 80) | 189 | 74, 112 | 134 | |
| 0.09 for both | 224 | 67, 107 | 141 | 200 |
| 0.03 for the dense layers, 0.15 for the weight model (adopted) | 211 | 71, 111 | 140 | 202 |

A decay of 0.14 for both gives that set 252, so the default leaves a sixth there.

## Result

The eight untouched sets, at commit `36dd590`. I had run them once before, at `793fb75`, with nearly the same mean; the last change was not based on them. Fine-tuning is `fedadam-finetune` with a switch at round 40, at the best of
6 step settings and 6 stopping points on each set's test rows. Pooled is the reference's Adam on clean labels, at the best of 3 embedding rates and 7 stopping points; it has no penalty, so it is no upper bound.

| Banks, numeric columns, truth | Before: round 30 / 150 / 480 | After | Private heads at round 150: before / after | Fine-tuning | Pooled |
| --- | --- | --- | --- | --- | --- |
| 5, 40, clusters | 39 / 31 / 30 | 43 / 43 / 42 | 33 / 48 | 20 | 49 |
| 6, 20, products | 117 / 163 / 156 | 124 / 164 / 154 | 159 / 160 | 129 | 159 |
| 8, 8, rules | 171 / 181 / 182 | 174 / 177 / 177 | 139 / 159 | 151 | 161 |
| 15, 80, products | 117 / 91 / 91 | 153 / 169 / 172 | 108 / 178 | 86 | 165 |
| 24, 20, network | 89 / 83 / 81 | 90 / 89 / 89 | 72 / 93 | 65 | 78 |
| 40, 14, linear | 348 / 334 / 335 | 343 / 351 / 351 | 317 / 355 | 324 | 333 |
| 60, 35, rules | 195 / 190 / 175 | 212 / 218 / 217 | 163 / 211 | 152 | 169 |
| 200, 12, network | 113 / 104 / 105 | 106 / 114 / 114 | 98 / 109 | 104 | 116 |
| Geometric mean at the last round | 119 | 141 | 114 / 142 | | |

From its best round to round 480, one set now loses 6%, and the others at most 2%; before, up to 23%. U1, the set that showed the fault, goes 150, 174 and 173 at rounds 30, 150 and 480.

What got worse, or stayed bad:

- On our generator's small consortia, where every column matters, a global head is about 3% lower than before: 148 against 153 at round 100 with 30 banks on the reported seeds. At `793fb75` the demo's data gave 160 against 169. Private heads gain there.
- Tiny consortia still lose from more rounds. S4, with 1,000 frauds, falls from 145 at round 15 to 83 at round 150 and 72 at 480, where it fell only to 116 at round 150 before: its first layer is shrunk too far. T4 falls from 54 to 47,
  and A from 158 to 144. Three banks with 720 frauds and 28 irrelevant columns, my first draft of a test, fall from 348 at round 10 to 293 at round 100; the test has 3,200 frauds.

## The source offsets

A test of `explain` failed after the change, and showed a fault that was there before. A bank's private offsets had no penalty and fitted its few trusted frauds: one source got a weight of 7 to 9, and others 0.1.

| Two sets of 8 banks, private heads, round 40 | AP | Correlation of a source's weight and precision |
| --- | --- | --- |
| No decay | 129, 128 | 0.39, 0.42 |
| No offsets | 136, 139 | 0.89, 0.60 |
| Offsets keep 70% at each contribution (adopted) | 135, 138 | 0.82, 0.56 |
| That, and 0.1 added to each sigmoid | 130, 132 | 0.88, 0.88 |

Offsets stay for sources that are bad at one bank; I have no measurement in which they gain. The floor on the sigmoid ranks sources better, but gained no AP on seven other sets, and slowed the first rounds.

## Trusted rows in very long runs

With banks of millions of rows, the embedding and the weight model kept fitting the trusted rows (`main-job.md`). Giving the embedding none of the trusted gradient cost 1 to 3 at round 60 with 600 small banks, so its share fades instead.
Lowering the floor of the weight model's step from 0.3 to 0.05 doubled the excess loss on stateless quadratics. The square root of the local decay has no floor, and lowered that loss by a fifth or more.

## Not adopted

| Idea | Result |
| --- | --- |
| Keeping the best model, or steering the penalty, by held-out loss | Not built. Four banks hold out about 8 frauds and 20 banks about 40, and selection could only have kept the old peak: 140 on U1, where the penalties reach 160 or more. |
| Training the weights that read the embedding on trusted rows alone; fixing their norm | U1 70 and 88, against 110 |
| Replacing 10% of the categories at random | No change |
| A spectral step that shrinks with the epochs | 5% lower |
| Local steps that shrink even when caches are valid | 1% higher, within noise |
| Ten times the head's ridge penalty | 5% lower |

## Conflicting patterns at 600 banks

I looked for a structural reason why a global head closes under 90% of the gap there, and found none. On seed 100 at round 150, against 100.3:

| Change | AP |
| --- | --- |
| A private intercept for each bank's batches | 98.7 |
| The model's logit as an input of the weight model; as a fixed term of it | 99.4, 99.0 |
| Bank weights proportional to the frauds, as in the pooled reference | 98.4 |
| Frauds carry 3% of the loss | 99.6 |
| A constant weight decay of 0.015; that with a spectral step of 0.45 | 96.9, 91.3 |
| Batches of 64 frauds and 128 legitimate rows (round 160, against 96.8) | 81.8 |
