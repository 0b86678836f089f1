# Downloads and waits for budget outlasted their round

**Found by.** Two leads from reading the code (a model).

**How it showed.** In unit tests only. An aggregator kept downloading the views of all past rounds, and a bank without
budget held its assignment for up to a window.

**Cause.** `Upstream.publish` forgot old downloads without cancelling them. `Worker._upload_payload` waited for the
meter and for nothing else.

**Fix.** 469b751. A download that no bank awaits is cancelled after two rounds. A bank declines if its round is
cancelled, or if the wait would exceed `rounds.timeout_seconds`; it then gets no other grant in that attempt.

**Test.** `tests/aggregator/test_upstream.py`, and `test_bank_without_budget_does_not_hold_its_assignment` in
`tests/client/test_worker.py`.
