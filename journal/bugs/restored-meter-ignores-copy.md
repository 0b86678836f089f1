# Each restore of a bank's directory renewed the allowance of `preflight`

**Found by** an independent tester (a model), on 8324d74.

**Symptom.** After ten restores of the state directory, `preflight` had sent 21,049 bytes against a share of 9,000, although the meter's
copy was intact.

**Cause.** The copy was read only if the meter was absent or damaged, and the next write replaced it.

**Fix.** A copy with a later clock is merged into the window like the ledger's count: at every time the larger count holds. An older copy
is left out, since after a reboot its charges would look new.

**Test.** `tests/client/test_meter.py::test_larger_count_wins_after_the_meter_or_its_copy_is_restored`.
