# `current` kept a head that had been fitted again

**Found by.** An independent tester (a model).

**Symptom.** A client that was restarted while it replaced the head of a half-written table kept that head in `current`: 2 predicted frauds for 24.

**Cause.** The new head is stored before its export is installed. Afterwards the client asked only whether the stored head was outdated, which it no longer was. A full disk, or an
`export` that fitted the head first, had the same effect.

**Fix.** The client also compares the head of `current` with the stored one, and exports again if they differ.

**Test.** `test_export_with_another_head_than_the_stored_one_is_recognized`.
