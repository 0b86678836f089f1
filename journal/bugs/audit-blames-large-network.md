# `audit` blamed round 0 of every large network

**Found by** an independent tester (a model), in code that had not been released.

**Symptom.** With `full`, 200 or more banks and `retention.payloads`, a run without a fault failed the audit for good.

**Cause.** The audit recomputed round 0 with the small consortium's network.

**Fix.** It takes the network from the stored header, since banks may have been added since, and all else from the committed spec.

**Test.** `tests/audit/test_large_network.py`.
