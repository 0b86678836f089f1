# `revoke` missed a later `rekey` if the operator's clock was behind

**Found by** the developers.

**Symptom.** With a registry from before a `rekey`, and a clock behind the time of that `rekey`, `revoke` succeeded and the new certificate stayed valid.

**Cause.** A revocation covers the member's keys up to the operator's present time.

**Fix.** The leader's answer has its time. If that is later, the command revokes up to it and publishes again.

**Rejected.** A margin on each revocation: a readmission from a restored registry would be refused for as long.

**What remains.** `revoke --offline`, and a `rekey` from a clock that is still ahead of the leader's. No rule on one clock can cover these. A readmission must lie above every lost revocation before it, so a
revocation that covered the lost readmission would have to be higher than one made at a later time.

**Cost.** A second request, only if the clock is behind.

**Test.** `test_revoke_covers_a_rekey_after_the_backup_although_the_operators_clock_is_behind`.
