# The independent check missed three of five planted bugs

**Found by.** The author of that check (a model); see independent-check.md.

**Symptom.** A copy of the product with five bugs gave violations for two. A bank that skips its catch-up, a leader
that counts revoked contributions and a skipped round that counts as merged all passed.

**Cause.** No check looked at catch-ups. Aggregators drop a revoked bank's payload too, which hid the leader's bug.
The run used the default algorithm, which skips no round.

**Fix.** `check_catch_ups` reports a client process that claims a catch-up which the relay has not seen. A new step
revokes a bank whose payload is in the open round, while the relay hides that serial number from every aggregator.

Three attempts failed. The step that forces a skipped round stalled, because it reused a grant after a refusal, which
is no longer allowed; each scripted bank now offers its stale payload once, under a grant of its own. Hiding the
serial as zero ended in a failed `revoke`, after the copy that verifies no signature had adopted that number. Waiting
for a doubled timeout gave no further grants to the scripted banks.

**Test.** `python -m benchmarks.independent_check --seed 5 --head local --algorithm fedbio`, once each, on 932a29b.
Unchanged, it passed with 70 faults in 411 rounds (before the last change to the new step's timing). With all five
bugs, it reported each: 4 stale contributions, 2 uploads on forged proofs, 75 skipped catch-ups, 1 revoked
contribution and 24 false outcomes. The revocation step depends on timing: on a machine where `revoke` takes over 5 s,
the payload is stale first.
