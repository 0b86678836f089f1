# A bank exported the old last round of an extended run

Found by the independent tester of the operator's tools (a model).

**Symptom.** A run ended at round 5 and was extended to 15. A bank whose client had exited exported round 5 as the latest.

**Cause.** `load_latest_model` trusted `model.bin` unless the bank's own progress was newer.

**Fix.** It asks an aggregator first, and falls back on the stored model with a warning. Comparing with the bundle's `rounds.count`
would not do: an extension needs new bundles only at the coordinators. `--round` selects the stored model without asking.

**Cost.** While the servers run, each export downloads the model again. It waits 10 s if they accept connections but have no leader,
or if the bank has a proxy and they are stopped.

**Test.** `test_bank_exports_the_latest_round_of_an_extended_run` in `tests/lifecycle/test_next_run.py`.
