# A restart forgot which merchants were new

**Symptom.** Six banks on real processes had 30 frauds each at three new merchants. After one retraining, recall at 1% false positives was 23%; after a second, 100%.
The test of this case passed: it had plain uploads and one seed.

**Cause.** Only new table rows take [catch-up steps](../warm-start-restarts.md#new-merchants). A restart left a row new only if the one step before it had moved that row
by over 0.6. That step is the least reliable of a run. The census is still empty, so the tables' norm limit is that of a bank with 1.5 fraud labels, and all uploads
are clipped. With masking, a new row may not even be in that round's rotation. In three of four traced runs the merchants lost their mark, and then had effects of about 2 after 15 rounds instead of 8.

**Fix.** A restart keeps the marks, and suspends them for the first quarter of its horizon. Their removal had served the same purpose: under an untrained network, many rows have a
significant gradient. Runs of 8324d74 keep the old rule, so that their audit passes.

Recall on the reported tables, in the simulator with masked uploads, one run for each seed:

| | Before | After |
| --- | --- | --- |
| Tables kept, as with over 30,000 fraud labels and as in the report (seeds 0, 1) | 6%, 11% | 100%, 100% |
| Tables cleared (seeds 0, 1, 2, 3) | 98%, 79%, 100%, 93% | 100% each |

The wider use of the steps costs nothing on `irregular`, whose disputed merchants they might fit. Expected AP of six banks, seeds 100 to 103, after a parent on 70% of the rows:

| | 100 | 101 | 102 | 103 |
| --- | --- | --- | --- | --- |
| Before | 0.1162 | 0.1627 | 0.1698 | 0.0743 |
| After | 0.1184 | 0.1631 | 0.1689 | 0.0739 |
| Cold start | 0.1178 | 0.1615 | 0.1703 | 0.0731 |

I first suspected the [overflow](restart-overflows-masked-sum.md) in the same run. It cost only a round.

**Test.** `tests/stages/test_new_merchants.py`: the effect was 0.9 and 1.9, and is 5.5 and 5.8.
