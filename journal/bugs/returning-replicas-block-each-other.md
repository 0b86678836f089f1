# Two replicas that returned after an override did not rejoin

**Found by.** The project lead (a model), with 3 of 700 new `abandoned-history` schedules.

**Symptom.** Two of five replicas returned while the forced history was starting a generation. Both stopped joining
and asked for the operator, although an override lets absent replicas rejoin. The other three kept committing. Shown
in the simulation only.

**Cause.** Each foreign disk was compared with every other one, and waited if any diverging disk lacked the override.
The other returning disk was such a one.

**Fix.** If a majority shares one history, only those replicas decide whether a foreign disk may be archived and
rejoin.

**Test.** `test_two_replicas_that_return_together_after_an_override_both_rejoin` in
`tests/simulation/test_histories.py`.
