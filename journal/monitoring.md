# What monitoring concludes, and from what

## Problem

With 12 of 20 banks down, the dashboard showed one grey line, which a healthy run also showed between rounds. A
finished run looked like an outage, and an untrained model like a good one. The page printed the leader's counters,
and left their interpretation to the reader.

## Design

An `Observation` holds facts, from the servers or from a run directory. Pure functions turn it into an `Overview`,
which `status`, the dashboard and the report all print. So they cannot disagree, and each state has a test without
a cluster.

**A stall needs a duration.** Between two healthy rounds, too few banks may be available for a moment. So a shortage
counts only after 10 s and three typical rounds. The leader's timer is free of clock skew but restarts with each
epoch; after a change of leader the age of the last commit record is used.

**The reference for quality.**

| option | result |
| --- | --- |
| Each bank alone | The best reference, but it needs a training run at each bank, and its result must stay there. It is left to `evaluate`. |
| Random scores only | Tried first, and not enough. On 20 generated banks, a run of one round takes no training step, yet had test AP 0.047 against 0.008, and recall 9% against 1%. Each bank fits a head, even to random features. |
| Random scores, plus the history of training | Chosen. A run that applied no round, or never lowered its validation loss, is untrained whatever its AP. |

"Undertrained" first meant less than a third of the round limit. But the same 20 banks had their validation loss
at -0.43 in round 20 and -0.41 in round 40, of 151. The rule now asks whether the loss was still falling.
The thresholds (3 times random, 10 rounds, a tenth of the fall) are judgements from these few runs.

Neither rule detects overfitting. With an earlier stopping rule, those banks had test AP 0.160 after 4 rounds and
0.155 after 151, and only the first run is called undertrained. The estimate during training is also no forecast
of test AP: on 60 banks it ended near 0.15, and test AP was 0.226.

**Refusal counts.** Adding up differences in the dashboard would not help `status`. Replaying the event log at
start would read up to 128 MB, and lose rotated events. Each aggregator now writes a small file, and reports only
what it has written, so a crash cannot lower a reported count. Prometheus keeps counters for each process, as it expects.

**A finished deployment** cannot be told from a dead one by asking stopped servers. The operator's cache of
commit records supplies the answer, and makes `status` incremental. Each fetched record must name the cached head as
its parent, which detects a new run and a forced recovery.

**Time left** first ignored future waits for budget. A run that had used its hour's budget in 36 of up to 151
rounds read "up to 1 h 5 min", though it could need four more windows. The estimate now derives the rounds for
each window from the banks' mean use.

**Cost,** as CPU time with 600 banks, three repeats:

| work | time | frequency |
| --- | --- | --- |
| the page, 380 kB | 20-22 ms | every 2 s, while a page is open |
| four plots of 150 rounds | 129-136 ms | every 6 s, while a page is open |

docs/monitoring.md has the leader's share. A page reload would clear the search field, and would leave a browser's
error page once the dashboard stops. A short script therefore replaces the content in place. The page's content
security policy allows that script only, by its hash.
