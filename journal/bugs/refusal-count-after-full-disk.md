# A restart lowered the refusal count after a full disk

**Found by.** Independent reviewer of the round protocol (a model).

**How it showed.** `status` showed 3 refusals, and 0 after the aggregator's restart.

**Cause.** The aggregator reported counts whose write had failed, and did not repeat the write.

**Fix.** The write is repeated, and the monitoring cache keeps the highest count that it has seen in this run. The first
attempt withheld unwritten counts, which hid the refusals of a full disk just when the operator needs them.

**Test.** `test_refusal_count_survives_an_aggregator_that_could_not_store_it` in `tests/monitoring/test_evidence.py`.
