# Rows with equal features were held out wrongly, in two ways

**Found by.** Independent testers of the delivered model and of tables (models).

**How it showed.** With only categorical features, several of 120 category values got the score of an unseen value. And
reversing a validation table moved 94 of 505 held-out rows, all of which had equal features, into training.

**Cause.** The stop's 8% of the noisy rows were chosen by a hash of the scaled features, so all rows of a combination were
held out together. The held-out trusted rows avoided that by numbering equal rows, which depends on their order.

**Fix.** The two splits have exchanged their rules. The cache flags the stop's rows by a hash of the numeric features and
the label, and numbers equal rows. A first version also hashed the categories, and the privacy test found that a bank's own account
ids then changed the model's bits. The held-out trusted
rows, which users export with their ids, depend on the features alone, as documented. Breaking ties by the other columns
was considered and rejected: a row would move when it gains a twin or when such a column changes.

**Cost.** A cached record grows by 4 bytes. Reordering a training table can move rows with equal numbers into or out of the stop's rows.
A resumed run gets other rows for its stop, on which it has already trained. In a
validation table with equal rows, some change sides once, and with few distinct rows the held-out share can be far from a tenth.

**Test.** `test_every_value_of_the_only_feature_is_trained` in `tests/models/test_stopping_loss.py`, and the tests of both
splits in `tests/data/test_bank.py`. They replace `test_equal_rows_are_split_too`, which required the dependence on order.
