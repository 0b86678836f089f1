# At real size, a global head is below each bank alone (open)

**Found by.** The developers.

**Is it the wrong comparison?** Only in part. On `real-typical-100`, the average precision (AP) on the test rows is:

| Model | AP |
| --- | --- |
| Pooled clean labels, a head for each bank ([references.md](../references.md)) | 0.252 |
| Pooled clean labels, a global head (the same source) | 0.201 |
| Each bank alone (the same source) | 0.192 |
| The default with a global head after its first cycle, at `16a64fb`, on extracts, one run | 0.181 |

Each region of the generator has patterns of its own, and a global model must infer the region from the country. So even clean labels leave it only 5% above each bank alone, and a model that meets
the goal, 0.191, is no better than that. But the first cycle is also 10% below its own reference. The further cycle added 2.4% on seed 0, which would leave about 8%; that is an extrapolation.

**What the run shows.** From round 7 on, the gradients of all layers and of the head reverse together after each step. The step's scale falls to 0.10 to 0.25 and stays there until round 50, so the steps are about a third of
those with private heads, which absorb such changes of the logit. The validation loss still falls in the last round, at two thirds of its rate in round 25.

**What failed.** One run each, stopped early. The figures are the validation loss, in nats for each fraud label.

| Change | Round | Loss | Without it |
| --- | --- | --- | --- |
| A scale of at least 0.4 | 12 | -0.231 | -0.253 |
| A private scale of the logit in the encoder's gradient | 22 | -0.371 | -0.361 |
| A strongly regularized private head in that gradient | 22 | -0.367 | -0.361 |
| Embedding step 60 instead of 15 | 25 | -0.368 | -0.379 |
| Embedding step 3 | 30; 70 | -0.412; -0.547 | -0.402; -0.538 |
| The same with three times as large codes | 30 | -0.405 | -0.402 |

No change gains more than about three rounds, so I adopted none. Indicator inputs for frequent values, which gave a [prototype](../category-codes.md) 0.192, were not tried with the large network.

**Test.** None, because it needs 600 banks of real size: `python -m benchmarks.learning.runs real-typical-100 --set head=global`.
