# FedNest memorized the trusted frauds of a small consortium

**Found by.** A developer (a model), with the contract test on small banks.

**How it showed.** With a global head and a bank's 19 trusted frauds, FedNest ranked those perfectly, and other frauds only 1.7 times better than chance.

**Cause.** The server averages the banks' changes, so an embedding row that one bank reads moves by `embedding_step` over the cohort size.
The step was tuned for 30 banks a round. The rule for small consortia covered only Adam's steps and SimFBO's `server_scale`.

**Fix.** Below 30 banks, `complete_options` reduces `embedding_step` in proportion, for FedNest, FedBiO and FedBiOAcc. The factor was not searched.
A stored run resumes with the step that it began with. Test average precision on 6 generated banks, three new seeds:

| Method | Head | Round | Before | After |
| --- | --- | --- | --- | --- |
| FedNest | global | 210 | 0.097, 0.064, 0.071 | 0.137, 0.096, 0.098 |
| FedNest | private | 60 | 0.109, 0.087, 0.079 | 0.162, 0.114, 0.104 |
| FedBiO | global | 60 | 0.092, 0.075, 0.093 | 0.100, 0.084, 0.098 |
| FedBiO | private | 60 | 0.137, 0.071, 0.107 | 0.160, 0.129, 0.115 |

**The other methods.** These were measured only with a thirtieth of the step. FedBiOAcc's mean rose from 0.079 to 0.094 with private heads, and went
from 0.084 to 0.082 with a global one. SimFBO gained under 0.004 in either mode, and keeps its step.

**Failed attempt.** A thirtieth of the step below 400 banks, like Adam's rule: at 60 banks it lowered all four methods by 0.006 to 0.015 (one seed).

**Limit.** The dense encoder of all four methods still fits the trusted rows, and none has a stopping rule: on 6 banks, FedBiO with a global head is
better at round 20 than at round 60. The rule reads the number of banks, so a large consortium that sets a small cohort must lower the step itself.

**Test.** `test_training_on_small_banks_ranks_frauds_far_better_than_chance` in `tests/bilevel/test_contract.py`.
