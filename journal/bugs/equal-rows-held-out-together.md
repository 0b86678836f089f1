# Rows with equal features were held out wrongly, in two ways

**Found by.** Independent testers of the delivered model and of tables (models).

**How it showed.** With only categorical features, several of 120 category values got the score of an unseen value. And
reversing a validation table moved 94 of 505 held-out rows, all of which had equal features, into training.

**Cause.** The stop's 8% of the noisy rows were chosen by a hash of the scaled features, so all rows of a combination were
held out together. The held-out trusted rows avoided that by numbering equal rows, which depends on their order.

**Fix.** The cache flags the stop's rows by a hash of the numeric features and the label, and numbers equal rows. In a validation
table, up to four equal rows stay together. More are split by an id column, and by their order only if the table has none.

**Failed attempts.** The first flag also hashed the categories, and the privacy test found that a bank's own account ids then changed
the model's bits. And 88f9dc1 kept all trusted rows with equal features together. A new independent tester (a model) showed that with
90 combinations, every bank then held out the same few, and a model with an average precision of 0.29 was measured at 0.016 and called
untrained.

**Cost.** A cached record grows by 4 bytes. Reordering a training table can move rows with equal numbers into or out of the stop's rows.
A resumed run gets other rows for its stop, on which it has already trained. Some equal rows of a validation table change sides at the
upgrade, and when their group grows from four rows to five.

**Test.** `test_every_value_of_the_only_feature_is_trained` in `tests/models/test_stopping_loss.py`, and the tests of both
splits in `tests/data/test_bank.py`.
