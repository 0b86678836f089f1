# A run's long timeout kept its lost grants in every run's budget for days

**Found by.** The developers, by reading the ledger.

**Symptom.** With `timeout_seconds = 86400`, the grants of a killed aggregator stayed charged for three days and one window, also after the run was cancelled. A bank's other runs lacked those bytes, which can be most of its budget.

**Cause.** A grant lasted as long as its payload, and the ledger must charge a lost one for all that time.

**Fix.** A grant lasts for at most one window, or 600 s if that is longer. A bank that computes for longer gets another grant in the same attempt, and sends the same payload under it.

**Cost.** Such a bank wastes one upload of up to 1 MB. The transfer itself must fit that time, which by default takes 90 kbit/s for the largest upload.

**Tests.** The last two of `tests/protocol/test_concurrent_runs.py`.
