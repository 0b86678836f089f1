# Open grants stalled a run after a clean stop

**Found by.** Independent tester of the operator's tools (a model).

**How it showed.** An extended run with a budget of 70 kB committed nothing in 150 s, while `status` said "resumes in 0
s".

**Cause.** Only the process that holds a grant could close it, so its last grants stayed charged for their lifetime. The
estimate in `status` ignored when reservations expire.

**Fix.** 469b751. An aggregator stores its last statements in `final-statements.json`, and its next process reports
them. The estimate includes open grants. After a crash they still stay charged, because nobody knows what was sent under
them.

**Test.** The last two tests of `tests/protocol/test_charges.py`.
