# `explain` cleared a rule source and blamed exact sources

**Found by.** An independent tester of the delivered model (a model).

**How it showed.** A source that flags the riskiest rows had 84% false fraud labels. `explain` reported 0% for it and 17% and 25%
for two exact sources, and none of its 20 suspects was wrong. With one source per channel, an exact source got 98%.

**Cause.** The estimator took a source's false labels, and its share of the rows, as independent of the score. It also took the
scores as probabilities, although with one source per channel a channel's scores were up to ten times too low.

**Fix.** Training is unchanged. Each correction applies only where the data contradict the simpler model.

- If a source has clearly more fraud labels than frauds, the expected frauds at each score bound its correct labels.
- A source whose share of the rows depends on the score is fitted to its own rows.
- The slope of the logits and an offset per segment are fitted to the trusted rows (`serving/score_calibration.py`).

The error probability is no longer monotonic in the score, so candidates are kept per score bin. The tester's case now gives 77%
for the rule, 2% and 7% for the exact sources, and 17 wrong labels among the 20 suspects.

**Results.** Before → after, as means over banks, on four seeds (Handbook: three) that were not used for development. The error is
the mean absolute error of `share wrong` for fraud labels, in points. Only the last two rows are also unseen combinations.

| Data | Error | Wrong among 20 suspect fraud labels |
| --- | --- | --- |
| A threshold rule | 42 → 7 | 0% → 89% |
| A rule on one column, added to true frauds | 43 → 3 | 0% → 79% |
| A source that holds only the flagged rows | 67 → 10 | 0% → 83% |
| A rule, and only fraud labels have a source | 41 → 10 | 0% → 71% |
| One exact source per channel | 67 → 7 | no wrong labels |
| One source per channel, one of them a rule | 62 → 8 | 0% → 91% |
| Random false labels | 2.6 → 2.6 | 100% → 100% |
| Generator: typical, irregular, disputed, corrupted | 14.9 → 14.3 | 83% → 83% |
| Generator: clean | 8.4 → 8.8 | 6% → 6% |
| Handbook | 4.9 → 4.9 | 99% → 99% |
| Generator: conflicting, misconfigured | 27.1 → 26.5 | 80% → 80% |
| A threshold rule, trained with FedAvg | 53 → 39 | 65% → 88% |

**Failed attempts.** Without recalibration, the bound blamed the exact sources of channels (error 44). Fitting a source to its own
rows on significance alone harmed large banks. Subtracting the other sources' fitted frauds from the bound lowered the 71% to 56%.

**Cost.** `explain` took 14 s instead of 11 s on 4 million rows, on a loaded machine. The error in the number of missed frauds, as a
share of all frauds, rose from 1% to 13% where a source holds only the flagged rows. It rose by up to 4 points on the generator's
data, and by 7 in one FedAvg run with larger banks. With one source per channel it fell from 153% to 23%.

**Left for [explain-unidentified-rates.md](explain-unidentified-rates.md).**
The bound assumes that a source labels all its frauds, so a rule's share is too low: 47% against 58% in the `outcome` case
of the tests. Exact sources were still blamed if the model has learned nothing (the FedAvg row), or ranks
in reverse, as after 40 rounds on one data set where two sources share a rule.

**Test.** In `tests/serving/test_explain.py`, `test_explain_finds_the_errors_of_a_source_that_flags_all_risky_rows` and
`test_error_rates_are_right_if_errors_or_sources_depend_on_the_score` fail with the previous estimator.
