# A stored payload bypassed the bank's policy

**Found by** an independent tester (a model).

**How it showed.** A bank raised `min_bank_count` to 4 during a pause and restarted. It then sent its stored payload, and was unmasked in a sum of 3.

**Cause.** Only the computation of a payload applied the policy, the pins and the revocations.

**Fix.** The same function now precedes each upload of a stored payload. The bank declines while that payload is forbidden, and computes another if the round has a new secret.

An empty `pinned-keys.toml`, or a broken link to one, also pinned nothing without a word. Both are now an error (`test_empty_or_unreadable_pins_are_an_error`).

**Rejected.** Replacing a forbidden payload at once would be faster, but an aggregator may still hold it, and a bank has one payload for a round.

**Cost.** If the quorum needs that bank, the round waits until the payload is stale: three timeouts by default.

**Test.** `test_stored_payload_is_judged_by_the_present_policy_pins_and_secret`.
