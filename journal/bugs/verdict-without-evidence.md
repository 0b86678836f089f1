# A working model was declared untrained

**Found by.** Independent tester of the dashboard (a model). Independent tester of model quality (a model), for the
PyTorch model.

**How it showed.** With 8 generated banks and no test labels, the report said "untrained: do not use it" from one
held-out fraud. A PyTorch model that caught 37% of the frauds got that verdict from a loss that was 0 in every round.

**Cause.** No measurement carried its number of frauds, and a loss that was never measured was stored as 0.

**Fix.** A bank's quality has `fraud_count`, and a round has `held_out_bank_count`, a lower bound on the distinct
frauds. `untrained` needs 50 frauds, and the other verdicts 20, or 3 that are caught. Below that, there is no verdict and no headline figure. (Hiding the
figures altogether left small consortia with nothing to follow, which two dashboard tests showed.)
One limit of 20 was considered first: it would deny a live verdict to every consortium of under 20 banks, and would call
a model with a recall of 10% untrained in 12% of cases.

A loss curve that is 0 throughout counts as unmeasured. Dropping each 0 was a wrong first attempt, because the curve is
relative to the initial parameters, so 0 is its reference. `test_verdict_on_a_finished_model` used a constant 0 for a
loss that never fell, which is this bug; it now uses a constant above 0.

**Test.** `test_verdict_needs_enough_frauds` and `test_loss_that_was_never_measured_is_no_evidence` in
`tests/monitoring/test_evidence.py`.
