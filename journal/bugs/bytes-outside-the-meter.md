# Preflight, reconnections and duplicate processes escaped the budget

**Found by.** The independent check (a model) listed `preflight` and the reconnections. The independent tester of the
clients and aggregators (a model) found the duplicate processes. The clock was a lead from reading the code.

**How it showed.** Three clients with one bundle sent 208,820 bytes of 200,000. Each `preflight` sent about 2 kB to each
aggregator outside every meter, and a bank without its disk could reconnect without limit before it knew its usage.

**Cause.** The meter learnt the ledger's count once, and had no limit before that. An aggregator dropped a replaced
session without a reason, so two processes displaced each other forever. A meter that was moved to another machine also
advanced by that machine's uptime, which expired its charges.

**Fix.** 370fbc2 and 469b751. `preflight` uses the meter of exports. A token bucket keeps connections before the
catch-up within the start reserve. A replaced session gets `conflict`, which returns its process to the state before the
catch-up. The stored meter names its host. The costs: repeated `preflight` runs can be refused, and a bank that cannot
catch up reconnects more slowly. A bank that lost its disk still got a new bucket:
see [handshakes-forgotten-with-disk.md](handshakes-forgotten-with-disk.md).

**Test.** `tests/client/test_unknown_usage.py`, `tests/provisioning/test_preflight_budget.py`, and
`test_process_that_another_displaces_catches_up_again` in `tests/aggregator/test_slow_links.py`.
