# A warm start across algorithms delivered a damaged model

**Found by.** An independent tester of the model's quality (a model).

**Symptom.** The default, started from an export of `fedadam`, exited 0 with an average precision of 0.06, against 0.17 from a cold
start. `fedavg`, started from the default's export, gave NaN at 11 of 12 banks, and never ended.

**Measured.** In one process, with eight generated banks of data seed 903, private heads, 60 rounds before the export and 30 after it, one run each:

| export (its average precision) | next algorithm | result |
| --- | --- | --- |
| `default` (0.144) | `fedadam`, `fedbioacc`, `fednest` | 0.074, 0.074, 0.079 |
| `fedadam` (0.033), `fedavg` (0.051) | `default` | 0.064, 0.098 |
| `fedbio`, `fedbioacc`, `fednest`, `simfbo`, `trusted-only` (0.059 to 0.099) | `default` | 0.133 to 0.137 |

**Cause.** Inferred, not isolated. `fedavg` and `fedadam` fit the noisy labels, including the rows by which the default decides to stop, so
unlearning the noise looks like a loss. The baselines' step sizes are set for their own, differently scaled parameters.

**Fix.** Round 0 refuses the first two rows' directions for a built-in model, and names both algorithms. Stored runs, custom models,
changes between baselines and a baseline's start from the default of 8a9433c, which was another algorithm, are accepted as before.
Making those directions train well was not tried.

**Cost.** 9d71605 accepted these warm starts.

**Test.** `test_change_of_algorithm_is_refused_where_it_damages_the_model` in `tests/serving/test_warm_start.py`.
