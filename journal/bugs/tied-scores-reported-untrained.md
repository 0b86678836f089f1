# A working model with tied scores was called untrained

**Found by.** The independent tester of the delivered model (a model).

**Symptom.** With few distinct feature combinations, the verdict was `untrained` at an average precision of 0.271
against 0.028, on 2,278 test frauds.

**Cause.** The verdict rests on the recall at 1% false positives. If more than 1% of the legitimate rows share the top
score, no threshold meets that rate, and the recall is 0.

**Fix.** Each bank's quality also has `interpolated_recall`, which takes tied rows in random order, and the verdict
uses it. `recall` keeps its definition. Accepting a high lift instead was rejected, because few rows give random
scores a high lift too.

**Test.** `test_model_with_tied_top_scores_is_not_untrained` in `tests/monitoring/test_evidence.py`.
