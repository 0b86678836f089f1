# Quality was shown as current after its only source had left

**Found by.** Independent tester of the dashboard (a model).

**How it showed.** The plot and the verdict continued after the only bank with a held-out fraud had left.

**Cause.** The metrics are ratios of a moving average, which keep their value while it decays.

**Fix.** A round without a report has no such metrics, and a measurement that is over 10 rounds old gives no verdict.

**Test.** `test_live_quality_needs_recent_reports_of_enough_banks` in `tests/monitoring/test_evidence.py`.
