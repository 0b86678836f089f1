# The mixture round closed without the only large bank, and the run discarded its trees

**Found by.** The developers, as one of five runs of [a tester's case](uneven-banks-undercounted.md).

**Symptom.** One bank has 400,000 rows and nearly all fraud labels, and six have 10,000. With the large bank on a core that two busy loops shared, the first such run ended with a tree weight of 0 and an average
precision of 0.194 instead of 0.280. Its commit records had the large bank in every round but the last. The other banks hold out under 20 frauds, too few to weight the trees.

**Cause.** An evaluation round without spare banks waited 4.5 times the typical time to the quorum for each model. Before the mixture round, that is the time of the *small* banks in *boosting*, 20 to 70 ms.
The large bank labels all its rows in the mixture round, which takes 1.2 s on an idle core, against a wait of 1.35 s. The round that chooses the entity had as little margin. There were two more ways to be left out:
a bank that was very slow only by the standard of boosting was not awaited, and one that was late in the last rounds of boosting got no grant.

**Fix.** In such a round a bank gets a grant and at least 3 s for each model, if its latest assignment took less than that whole time. The same case then gave 0.280, and its mixture round took 2.3 s.

A paused bank keeps getting grants, so that floor alone would cost up to 18 s in each of seven rounds. It therefore does not apply to a bank that has ended no assignment during four of its rounds, or since a round that waited for it.

**Cost.** A bank that is paused just before or during an evaluation delayed one round by up to 18 s, [until aggregators pinged it](paused-bank-delays-evaluation.md). A bank that is down in the mixture round still has no part in that decision.

**Tests.** `test_mixture_round_awaits_a_large_bank_however_short_the_earlier_rounds_were` and `test_evaluation_awaits_a_paused_bank_for_long_at_most_once` in `tests/protocol/test_rounds.py`.
