# `evaluate` paired scores by position if the ids differed in case

**Found by** an independent tester (a model), on 8324d74.

**Symptom.** With UUIDs in lower case in the table and in upper case in the sorted scores, the in-house model got an average precision of 0.004
for a true 0.519, and no warning. One changed or repeated id under another column name had the same effect.

**Cause.** Only the hash of a category folds A-Z, and the join compared texts. The check of the order needed exactly the same values.

**Fix.** A join that fails is repeated with A-Z folded. Always folding would have refused ids that differ only in case, as short base64 ids
do. The check of the order folds too. For mostly distinct values, it now objects if more of them have moved than are missing.

**What failed.** The first version exempted only row numbers with a constant offset. A second tester had ordered scores with an `index` or a
`rank` refused, so columns of small integers are now exempt. The unnamed index column that pandas writes was refused in 8324d74 too, and is ignored.

**Test.** `tests/serving/test_own_scores.py`.
