# One declining bank hid the missing ones in `status`

**Found by.** A lead from an independent tester (a model), reproduced with a scripted status.

**Symptom.** With 11 of 20 banks absent and one declining, the stall's cause was "banks decline their work".

**Cause.** The fix in declining-banks-called-missing.md replaced any shortage as soon as one bank had declined.

**Fix.** That is the cause only if those banks are a quorum, or if the others cannot make one. Otherwise the explanation adds their count.

**Test.** `test_declining_bank_does_not_hide_missing_banks` in `tests/monitoring/test_overview.py`.
