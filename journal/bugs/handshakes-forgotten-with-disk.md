# A lost disk forgot a bank's handshakes (open below 6.5 MB an hour)

**Found by.** The developer of the budget (a model), in unit tests.

**Symptom.** A bank that lost its disk before each catch-up got a new start reserve each time. Handshakes that failed, or
that a crashed aggregator had not reported, were in no record afterwards, and the ledger granted those bytes again.

**Cause.** Only the bank's meter counted them. A new meter began with a full token bucket, and after the catch-up only the
whole budget limited connections.

**Fix.** The ledger leaves a fourteenth of the budget free, and a token bucket keeps all connections within that, before and
after the catch-up. Without a stored meter the bucket starts empty, so each process pays with its own lifetime and needs no
record. A stored meter, which may be an old copy, is trusted for one connection.

**Wrong guess.** An earlier entry said that only never connecting could close this. Waiting before connecting does.

**Rejected, not built.** A bank could declare its failed handshakes in `Join`, but it can lose its disk before that. A second
copy of the meter in memory-backed storage would not outlive the machine.

**Cost.** At the default budget, uploads get 36.7 MB an hour instead of 39.6 MB. A bank without a stored meter connects no
sooner than 3.9 s after it starts to index. A new process can open a further connection every 3 s.

**Second fix.** Both meters have a [copy outside the state directory](budget-restarts-with-each-run.md), with the token bucket. An emptied or
lost state directory thus adds no allowance at any budget, also for `preflight` and for handshakes that a crashed aggregator had not reported.

**Third fix.** The reserve needed a connection every 4 s, which left out every budget below 39.2 MB an hour. The wait may now take a 120th of the window, up to
30 s. Budgets from 6.5 MB an hour thus have the reserve, and keep the promise when the copy is lost too. At 10 MB that costs 7% of the uploads, and 18 s before a new bank's
first connection, during which it indexes. The six new cases of the test failed before.

Considered again for the rest, and not built:

| option | why not |
| --- | --- |
| A token in a new bundle that marks the first start | A bank that has lost its disk installs that bundle again. Only the test would pass. |
| A third copy in `/dev/shm`, and credit for the machine's uptime | A new container has an empty `/dev/shm` and its host's uptime. A machine that has just booted would wait for minutes. |
| Connections only at fixed times of the clock, which needs no record | It halves the mean wait, to 5 minutes at 200 kB. |
| The token bucket after the catch-up at every budget | At 200 kB, three failed handshakes would keep a bank out for 40 minutes although it has budget. |

**Still open,** if the copy is lost as well. A smaller budget has no such reserve: at 200 kB an hour, every
first start would wait for over ten minutes. A single upload that needs the reserve is still granted, so that a stored run goes on.
The meter of `preflight` and exports is lost with the disk too. Those bytes, and the one connection after each rollback,
have only the ledger's reserve for control requests.

**Why only waiting can close the rest.** A process on an empty disk cannot tell a first start from the hundredth loss, and no record
at a server helps, because asking for it costs the handshake in question. If it sends `h` bytes after `w` seconds, repeated losses send
`h × window / w` in a window. To keep that within a reserve `R`, every first start must wait `w ≥ h × window / R`. With 2.2 kB and an hour:

| process | reserve | least wait at every first start |
| --- | --- | --- |
| Client, 200 kB an hour | A fourteenth | 9 minutes |
| Client, 200 kB an hour | All of it, so no upload is ever granted | 40 s |
| `preflight` of two aggregators, 40 MB an hour | Its share of 106 kB | 150 s |
| `preflight` of two aggregators, 200 kB an hour | Its share of 6.5 kB | 41 minutes |

A rolled-back disk looks like a current one, so covering it needs the same wait at every start. A strict bound thus contradicts the
promise that a client tries at least every 30 s, and the waits were not built. The ledger's reserve for control requests has room for
about 9 handshakes at 200 kB, and 190 at 40 MB.

**Later: `preflight` pays from the connection reserve.** The 150 s above come from its small share. The connection reserve is 27 times as large, and no client
draws on it while none runs. A new meter of `preflight` now waits until its age pays for its connections at that reserve's rate: 3.9 s for each aggregator, once.
A container that repeats `preflight` on an empty disk thus sends at most the reserve; before, it had no bound. The test's bound changed from the share to the
reserve for that reason. A running client that exhausts its own bucket at the same time can still double the draw. A separate reserve of half
the size would close that, for 3.8% of every bank's uploads, and was not built.

**Test.** `tests/client/test_unknown_usage.py`, where the small budget after a lost disk is expected to fail, and the last two tests of
`tests/protocol/test_charges.py`. The first of those replaces one that required the ledger to know bytes of which no process
had a record; it checks that those bytes and the uploads together fit the budget.
