# An unlisted aggregator, or an invalid sum, ended the leader's process

**Found by.** Independent tester of access guards and the audit (a model). The invalid sum was a lead from reading the
code.

**How it showed.** An aggregator was added before the coordinators had the new `run.toml`. Two of three exited with
`KeyError`, and commits stopped.

**Cause.** The leader accepts every aggregator's certificate, but indexed its own list of addresses for a pulled sum.
`Leader.fail_sum` likewise looked for an invalid pushed sum among the pulled ones.

**Fix.** 469b751. Both count as an unavailable sum, which suspends its sender. An aggregator also skips a parent that
its own `run.toml` lacks. An unlisted aggregator is of use only for pushed sums.

**Test.** `test_sum_of_an_unlisted_aggregator_is_unavailable` and `test_invalid_pushed_sum_suspends_its_sender` in
`tests/protocol/test_lasting_faults.py`.
