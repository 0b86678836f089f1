# A built-in model's hung computation kept its bank from all runs

**Found by.** An independent tester (a model), in a review.

**Cause.** A bank answers one assignment at a time. Nothing timed the preparation between two rounds, so a hang there left the next assignment unanswered for good. A round's own computation was given up only after its run's timeouts,
which that run's settings can make days.

**Fix.** Both end the bank's part in that run once other runs have waited for 60 s. The bank refuses the run until the thread returns, and then gives it twice the time.

**Cost.** With several runs, a computation of over 60 s is wasted once for each doubling. A thread cannot be stopped, so a hung one keeps its core and memory.

**Test.** `test_preparation_that_never_returns_frees_the_bank_for_other_runs`.
