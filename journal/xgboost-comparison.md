# The comparison with federated XGBoost

**Problem.** The goal is twice the gain over a bank alone that XGBoost's histogram method has with weighted sources. The first comparison gave 1.7 times, but XGBoost had two settings and the
shared trees about forty.

## The search

Each row changes one parameter on `ieee-100`. The figure is the best mean average precision (AP) among 20 to 320 trees, chosen on the test rows. A setting takes 2.5 to 6 minutes of one core.

| Change from depth 10, rate 0.1, penalty 50, leaf weight 1, 32 categories a split, half of the columns (0.505) | AP |
| --- | --- |
| Depth 7; 14 | 0.502; 0.502 |
| Rate 0.05; 0.2 | 0.507; 0.486 |
| Penalty 10; 200 | 0.502; 0.498 |
| Least leaf weight 0.1; **5 (chosen)** | 0.486; **0.514** |
| 8 categories a split; 128 | 0.507; 0.494 |
| A quarter of the columns | 0.508 |
| 70% of the rows | 0.498 |
| All four changes that gained | 0.504 |

The search raised XGBoost from 0.482 and 0.477 to 0.497 and 0.483 on seeds 0 and 1, so the earlier ratio was flattering. [docs/methods.md](../docs/methods.md) has the result.

It is still not equal effort: 14 settings against about forty. The best leaf weight is at the edge of the range, and the combined setting was still rising at 320 trees. More tuning would probably
lower the ratio further. The default also has the banks' private card statistics, which XGBoost lacks; with them, pooled LightGBM was about as good as the shared trees ([tree-gain-test.md](tree-gain-test.md)).

## What did not raise the default

| Option | Result |
| --- | --- |
| `budget_hours = 2`, which doubles the trees' rounds | +0.004, -0.004 and -0.001 on seeds 0 to 2 of `ieee`, within the scatter of runs |
| A tree weight of 0.5 instead of about 0.3, on small public sets | 0.000, +0.013, +0.001 and -0.002 on four tuning splits of `ulb`; +0.003 and +0.005 on two of `claims`. Generated banks lose up to 3% ([mixture.md](mixture.md)), so the prior stays. |
| Other priors, and other forms of the trusted correction | See [the bug that prompted them](bugs/correction-shifts-fraud-rate.md) |

On `ulb`, the network reaches 0.75 against 0.775 for one on pooled clean labels. A bank has 2 to 39 test frauds, so the order of one or two rows decides its AP.
