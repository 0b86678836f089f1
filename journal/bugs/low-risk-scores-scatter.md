# Categories with equal fraud rates got very different scores

**Symptom.** Three banks, right labels, 200 trusted rows each, and 120 categories with a fraud rate of 4% or 0.2%. A tester (a model) saw 23 to 31
categories off by more than a factor of 3, against 2 to 4 with 9d71605. With a noise column, the two rates scored 2% and 0.4%.

**No commit caused it.** The outcome depends on the category key and the secret seeds. In the simulator, the standard deviation of the low group's
log scores was 0.59 to 0.92 with 9d71605 (seeds 100 to 104) and 0.18 to 0.33 with bf1bf5d, but 0.81 on seed 0, where that group scored 0.02%.
The tester's script passed in three runs of bf1bf5d. Its 9-14% for the high group did not recur; I saw 0.7% to 6.9%.

**Causes.** There are four, and each run had another mixture.

1. With one source, uniform false labels and undetectable frauds have the same likelihood. The prior expects 23% false labels, so the fit explained
   nearly all labels of the low group as errors. Its logit then goes toward minus infinity, and what is left of it is noise.
2. The false-positive logit could take the whole signal. On seed 101, 95% of the labels counted as false. Its penalty applied only to sources
   with a positive weight logit, and a single source has 0.
3. If no numeric column has signal, the prior takes the dense layers to zero before the embeddings have grown. Only the category effects remain, and
   their Gaussian prior with a deviation of 0.45 shrank a true difference of 3.0 to 1.8.
4. The consortium's ratio of frauds to labels followed sign votes without a prior, and reached exp(1.4) on about a dozen trusted frauds.
   Each bank then moved its rate under a prior with a deviation of 0.7.

**Fixes, in the order in which they were added.** The generated data is ten consortia of 4 to 20 banks: seeds 100 to 107, six regimes, two with a global
head. "Low half" is predicted over actual frauds among the rows below the median score. "Rate error" is the root mean square of each bank's log ratio.

| Change | The categories, five seeds | AP | Log-loss for each fraud | Low half | Rate error |
| --- | --- | --- | --- | --- | --- |
| bf1bf5d | High group 0.7% to 6.9%; high over low 14 to 42, and 6 with a dead network | 0.153 | 4.810 | 0.65 | 0.325 |
| Score floor (1), penalty on the best source (2), prior on the votes (4); measured together | At least 84% of the labels count as right; deviation 0.11 to 0.21 | 0.153 | 4.786 | 0.97 | 0.322 |
| Student-t prior on the effects (3) | High over low 16 to 17 with a dead network, for a true 20; deviation 0.18 to 0.37 | 0.153 | 4.793 | 0.96 | 0.319 |
| Narrower prior on a bank's rate (4), and the trusted rows' own bias; measured together | | 0.153 | 4.781 | 0.90 | 0.283 |

The floor cannot change AP, because it is monotonic. On equal models, the rate's prior deviation alone gave rate errors of 0.322 (0.7), 0.277 (0.4),
0.266 (0.25) and 0.299 (no update). The prior is now a mixture of 0.3 and 1.2, so that many trusted frauds still overrule it.

On six consortia that I had not tuned on (seeds 0 to 2: `wide`, `misconfigured`, `drifting` and three `typical`, one with a global head), mean AP went
from 0.108 to 0.107, and no consortium changed by more than 0.002. The rate error fell in all six, from 0.57 to 0.51 on average.

**Rejected without a run.** A prior of nearly no false labels would make the network learn the floor, also where the errors are real. Refitting the
private head to soft labels cannot reach the effects, and does not exist with a global head.

**Open.** The dense layers still die when no numeric column has signal, so such a model has no interactions between categories. With a dozen trusted
frauds in the consortium, the level stays uncertain: the tester's tables give 2.8% for 4%.

**Test.** `tests/models/test_categorical_rates.py`. Its three consortia fail on bf1bf5d.
