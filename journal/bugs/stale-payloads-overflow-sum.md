# Stale payloads filled a sum until it overflowed

**Found by.** Independent tester of the clients and aggregators (a model).

**How it showed.** After 2,048 uploads for one round without a quorum, every further upload raised `OverflowError`, and
the round never committed.

**Cause.** A stale payload left a pulled sum only at a seal, and there is no seal without a quorum.

**Fix.** 469b751. A bank's payload replaces its previous one in the sum and in the spool. Payloads beyond the sum's
capacity wait in the spool until a seal names them. The cost is one subtraction for each replaced payload.

**Test.** `tests/aggregator/test_replaced_payloads.py`.
