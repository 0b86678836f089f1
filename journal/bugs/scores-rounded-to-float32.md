# `evaluate --scores` named the worse model as better

Found by the independent tester of the model (a model).

**Symptom.** A classifier whose probabilities approach 1 got a lower average precision than scikit-learn gives for the same file.

**Cause.** The scores went through `convert_numbers`, which rounds to float32 for the model's inputs, so distinct scores tied.

**Fix.** They are read with `convert_precise_numbers`, as float64. This also keeps scores below 1e-45 and above 3e38 apart.

**Cost.** 4 more bytes a score.

**Test.** `tests/serving/test_score_precision.py`.
