# `--model full` with a small warm start trained the small model

Found by the independent tester of the operator's tools (a model).

**Symptom.** The run exited 0 with 104,259 parameters, and its summary said `full`.

**Cause.** Round 0 took the network's dimensions from the export before it compared sizes, so the comparison could not fail.

**Fix.** The export's model name must be that of the run if either is built in. Dimensions cannot decide this, because `small` of
8a9433c has others than `small` has now. Two custom names may differ, because a module may move.

**Test.** `test_warm_start_of_another_model_size_is_refused` in `tests/serving/test_warm_start.py`.
