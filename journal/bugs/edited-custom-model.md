# A stored run was misread after its custom model's file was edited

Found by an independent tester of the operator's tools (a model). Its script is lost, so the tests reproduce it.

**Symptom.** Resuming and exporting applied the stored parameters to the edited model, without an error.

**Cause.** The job digest has only `module:factory`, and parameters are flat vectors that fit any model of no greater size.

**Fix.** Each reader of stored parameters compares the block sizes. That was the first attempt, and it misses another activation or another order of
layers. So round 0 also stores 48 scores of fixed rows under fixed parameters (`training/model_probe.py`), which views, models and exports carry.

**Rejected.** A digest of the file: it refuses a new comment, and misses an edit of an imported module.

**Limits.** The probe misses an edit that moves at most one of its scores by over 0.001, such as one that concerns only ids above 255. Runs of
9d71605 and earlier have only the sizes. A warm start may use edited code.

**Cost.** About 450 bytes in each state and view of a custom model, and three small forward passes in each process.

**Test.** `tests/training/test_custom_models.py`.
