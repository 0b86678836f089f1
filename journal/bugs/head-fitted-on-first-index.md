# A bank's final head was fitted on the provisional index

Found by the independent tester of the model (a model).

**Symptom.** With a large CSV table whose frauds come first, and a run that ended before the background index, the bank predicted 2.38
times its frauds, also in every later export.

**Cause.** The last fit used the index that the rounds use. Its counts were estimates from the first rows, and the head is stored for good.

**Fix** (92026a1). The client completes the index before the last fit and the held-out figures. The tester's case now gives 1.14, the same
as a new fit.

**Cost.** A large bank in a short run waits for its index before it can score.

**Test.** `tests/client/test_final_head.py`.
