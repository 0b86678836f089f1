# An export of 8a9433c loses categories whose spelling has changed (open)

Found by an independent tester of upgrades (a model).

**Symptom.** With space-padded merchants, its average precision fell from 0.443 to 0.065 after the upgrade, and `predict` printed nothing. Only the
changelog of 9d71605 said to train such a model again.

**Cause.** 8a9433c hashed a Parquet value as it was stored. Since 9d71605 every reader first gives it one spelling.

**Mitigation.** `predict` warns, once for each text column, if a model without a vocabulary gets such a value. The earlier scores were not restored,
and that was not tried: it needs a third hash of each value in records, caches and the ONNX inputs, and a model that 9d71605 resumed has learned both spellings.

**Test.** `tests/training/test_stored_encodings.py`: the warning, and the scores as an expected failure.
