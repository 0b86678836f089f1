# Small banks all reserved the same frauds for the stop

**Found by.** A developer (a model), by reading the code; another confirmed it on the function alone. Its effect on a
delivered model was not measured.

**Symptom.** If all numeric columns together have few distinct values, the frauds of about 7% of those values were
kept out of training at nearly every small bank.

**Cause.** A row's numbers, label and rank among equal rows decided. A small bank has only the first fraud of a value,
so all banks decided alike.

**Fix.** For a frequent combination, the index of its first row also enters the hash. Appended rows leave it
unchanged. Cost: reordering such a table moves rows between training and the stop.

**Test.** `test_small_banks_do_not_all_reserve_the_frauds_of_the_same_values` in `tests/data/test_bank.py`.
