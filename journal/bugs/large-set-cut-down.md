# A set of seven coordinators could be cut to three

**Symptom.** Releases before bf1bf5d allowed any odd number of coordinators, and stored no list. Three directories of seven passed for a
complete set, although all three could lack a committed round.

**Cause.** The rule "any three have every committed round" holds for at most five.

**Fix.** Every start of those releases logged the replicas that it was waiting for, and a commit names a majority. A directory without
`replicas.json` whose logs show more than five coordinators is refused.

**Limit.** A follower whose event logs were deleted shows nothing, unless its records have format 1.

**Test.** `test_set_of_seven_from_an_earlier_release_is_not_cut_down`.
