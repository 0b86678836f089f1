# A bank spent its budget on one stale payload

**Found by.** Independent tester of the clients and aggregators (a model).

**How it showed.** After congested downlinks, a bank sent the same payload 737 times under one grant, 39.6 MB within
seconds. The run then waited for 58 minutes.

**Cause.** The assignment named the current attempt, while the aggregator dated the payload by the grant's earlier one.
So the payload was stale for the aggregator only. The refusal left the grant usable, and it was assigned again at once.

**Fix.** 469b751. The assignment names the grant's attempt. A refused upload uses up its grant. A bank that still
disagrees gets no further grant in that attempt. The cost: a payload that is computed under an old grant goes stale
sooner.

**Test.** `test_refused_upload_uses_up_its_grant` and the two tests after it in `tests/protocol/test_charges.py`.
