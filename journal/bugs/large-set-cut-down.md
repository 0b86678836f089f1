# A set of seven coordinators could be cut to three

**Symptom.** Releases before bf1bf5d allowed any odd number of coordinators, and stored no list. Three directories of seven passed for a
complete set, although all three could lack a committed round.

**Cause.** The rule "any three have every committed round" holds for at most five.

**Fix.** Every start of those releases logged the replicas that it was waiting for, and a commit names a majority. A directory without
`replicas.json` whose logs show more than five coordinators is refused.

Directories whose event logs were deleted showed nothing, and still passed. Three directories now prove the set only if the logs of one show at most five coordinators. Otherwise they wait
for the override, which is the cost for an operator who has deleted all event logs of a set of three or five.

**Tests.** `test_set_of_seven_from_an_earlier_release_is_not_cut_down` and `test_three_directories_prove_nothing_if_no_log_shows_the_size_of_their_set`.
