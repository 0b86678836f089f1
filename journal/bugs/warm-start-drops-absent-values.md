# A warm start from a plain export dropped the values of banks that missed round 1

**Found by.** `test_warm_start_begins_with_the_stored_export`, which failed only under load: up to 61% of its scores differed.

**Cause.** The coordinator has seen a plain export's values, so the run counts a new, encrypted vocabulary. Round 1 closes with its quorum.
A value whose holders were late fell below the least number of holders, and lost its trained row for good. An encrypted export keeps its
vocabulary, and was not affected.

**Fix.** Every bank also lists the tokens of the export's 16,384 most widely held values, which it knows from the view. They follow the
counted values in the new vocabulary. The list is the same at all banks, so it shows nothing about one of them.

**Rejected.** A quorum of all banks in the test: it would have hidden the loss. Waiting for all banks in round 1: a bank may be absent for good.

**Cost.** At most 75 kB in round 1. Less widely held values still need their holders.

**Test.** `test_warm_start_keeps_a_value_whose_banks_miss_round_one` in `tests/training/test_stored_encodings.py`.
