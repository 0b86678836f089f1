# A leader that could not dial its only aggregator retried one sum forever

**Found by.** Independent tester who reviewed the round protocol (a model).

**How it showed.** After one reset of the link, the round was unsealed 415 times in 45 s, with no commit, abort or
resignation. `status` said that uploads did not arrive.

**Cause.** A new link never pushed an older batch, so the leader had to pull it. The last aggregator cannot be
suspended, a round with a quorum does not time out, and a leader resigned only if reports stopped. Reports of an
aggregator with a full disk counted too, and one that accepted a request and never answered was not suspended.

**Fix.** 469b751. A new link pushes the sum again. A silent aggregator is suspended once another has answered. A leader
resigns after three failed seals over at least 8 s, and disregards the reports of a full aggregator while another is
missing. `status` now names the failed request. The cost is one more transfer of a sum after a reset.

**Test.** `test_leader_that_cannot_dial_gets_the_sum_over_the_next_link` in `tests/aggregator/test_slow_links.py`,
`test_leader_resigns_if_it_gets_no_answer_to_its_sum_requests` in `tests/protocol/test_lasting_faults.py`, and
`test_stall_names_its_cause` in `tests/monitoring/test_overview.py`.
