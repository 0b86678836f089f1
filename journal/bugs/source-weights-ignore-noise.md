# The source weights did not fall with a source's noise

**Found by.** The project lead (a model). `test_noisiest_source_gets_less_weight_than_the_clean_one` also failed with
other BLAS kernels than those of CI.

**How it showed.** All weights stayed near 1. A source with mostly false fraud labels weighed at least as much as a clean
one in 4 of 6 runs.

**Cause.** The inner likelihood models each source's errors, and its private intercepts absorb the sampling rates. Its
expected solution is therefore the same for any weights, and the hypergradient was noise, which the server normalized to
a full step. The server's shrinkage also limited the logits' norm to half the root of the number of banks.

**Fix.** The weights also minimize the trusted loss of a head that takes the weighted labels as true. The likelihood gives
that head in closed form (`models/fraud/source_weights.py`). A Kullback-Leibler penalty at the banks replaces most of the
server's shrinkage. The reported case now gives about 4.0, 0.7 and 0.2 for the clean, the mixed and the noisy source.

The factor on the shrinkage is part of the state. A run that 9d71605 began lacks it and keeps the strong shrinkage, with
the new direction. A constant in the code would have changed the merge, and the audit of such a run would have failed.

**A regression of the first fix (cd0e201).** Running the existing learning tests on five other seeds showed a loss of up to a
quarter of the AP where two sources share their errors and nine of ten fraud labels are false. The latent classes had swapped: the
fraud logit described the shared errors, and the clean source's false-positive logit the frauds. The overweighted trusted rows had
prevented that. AP over that of the true model, in round 25 and at the end, on the two worst data sets with a global head:

| Variant | 40,000 rows | 500,000 rows |
| --- | --- | --- |
| 9d71605 | 0.88, 0.95 | 0.99, 0.98 |
| cd0e201 | 0.51, 0.75 | 0.87, 0.90 |
| Full trusted weight on the head | 0.76, 0.72 | 0.89, 0.85 |
| **A penalty on the false-positive logits of preferred sources** | 0.94, 0.73 | 0.97, 0.95 |

The penalty removed the swap on those data sets, but not in general. `test_errors_that_two_sources_share_are_not_learned_as_frauds`
first passed by luck: over five seeds and two sets of BLAS kernels, four of ten runs reach only 0.83-0.95 of the true model's AP, against
0.95-0.98 in five runs without the penalty. It passes since [the trusted rows train those logits](latent-classes-confused.md).

The later decline has another cause: the few heavy labels repeat in every round, and the tables of an
irrelevant column with 10,000 values fit them. A bank now reports fewer examples if most of its labels have lost their weight, which
gained up to 6%. Three of twelve such runs still end 6-15% below round 25, and one run of 9d71605 ended 15% below. That is open.

`explain` had omitted the factor by which a large bank prefers precise sources. It now calls `compute_source_rates`, as
training does.

**Cost.** One more forward pass over a round's fraud labels and trusted rows.

**Test.** `tests/models/test_source_weights.py` measures the weights in a round's sample, for false labels that are
uniform, depend on a column, or depend on the merchant, each with three seeds.
