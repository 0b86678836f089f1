# An open round or a stored seal outlived the members, quorum and keys it was made under

**Found by** independent testers (models), with real processes.

**How it showed.**

- A bank was merged after `revoke` had returned: the leader died after the seal, a pause reached the next leader while it loaded the run, and `resume` completed the seal.
- After banks were added, a stored seal of 3 banks committed with `"quorum": 4`, and `audit` failed for good.
- Growing from 3 to 11 banks stopped a run for good with "6 uploads and needs 7".
- Two of three honest banks were rejected for outdated pins. The round stayed open, also after the pins were corrected.
- Banks that pinned a coordinator's present key refused a round that had opened under its previous one, for good.

**Cause.** A round's secret, layout, rejections and seal are durable. Two separate rules ended a round, for a lowered quorum and for lost keys, and neither looked at a stored seal.

**Fix.** `find_abandonment` judges the round, or its seal, when a leader opens it and four times a second. A seal now lists the certificates of its banks and aggregators.
One of 8324d74 does not, and is abandoned if any certificate is revoked. [What follows](round-without-sum-counts.md) is a retry or a skip.

Rejections end a round only if the rejected banks would complete its quorum, and with a doubling delay. Otherwise a bank that is rejected in every retry would spend the others' budgets.

**Rejected.** Completing the round under its old quorum is simpler, but merges fewer banks than the operator has asked for. Letting a bank mask only for the holders that it pins
would hide a wrong pin until that holder leads.

**Cost.** The cohort computes and uploads once more. Replacing or revoking one coordinator's key now costs that too. A seal has about 20 bytes more for each bank.

**Test.** The simulation's profile `operator` (`test_every_round_ends_rightly_under_the_operators_changes`). `test_planted_bug_is_caught` takes each rule out, and the simulation finds each of the five bugs.
It also found that a pause which waited for a commit raised `AssertionError` if the epoch ended first (`test_pause_that_waits_for_a_commit_survives_the_end_of_the_epoch`).
