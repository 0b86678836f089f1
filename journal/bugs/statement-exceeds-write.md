# An aggregator's statement could exceed one write to etcd

**Found by.** An independent tester (a model), as a lead from reading. It was shown on the state machines, not on processes.

**Symptom.** If 16,000 banks with names of 200 bytes connect while no leader records statements, the next ledger entry has over 3 MiB. No leader can write it, and the aggregators repeat it to each.

**Fix.** An aggregator closes a statement at 400 kB, and an entry takes no further statement beyond 500 kB. The rest follows in later entries. No format changes.

**Test.** `test_bytes_of_the_most_banks_with_the_longest_names_are_recorded_in_entries_that_fit_a_write`.
