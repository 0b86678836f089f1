# Slow banks were rarely or never merged

**Found by.** Acceptance checks (by a model). A developer (a model) then saw three of 20 banks with a tenth of a CPU merged in
5, 3 and 1 of 77 rounds.

**Symptom.** In scripted rounds, a single bank that needed 4 to 25 times the time to the quorum, *Q*, was never merged.

**Wrong guess.** Size makes no bank slow, because each draws a bounded sample. In a default run of 20 banks with 50,000 to 2,000,000
rows, every bank's median computation took 0.60 to 0.70 s, and each was merged in 74 to 80 of 80 rounds. Banks of 80 million rows
were not run.

**Cause.** No round waited for over 2 *Q* for a few banks, and fewer rows do not shorten a slow link or a fixed cost. A bank within
that limit was awaited for only 1.2 times its last duration, so it also missed rounds that had selected it.

**Fix.** Every 16th round waits for up to 8 *Q*, every 32nd for 16 *Q*, and so on up to the round's timeout. Such a bank gets no
ordinary turn that would overlap its round. A slow bank is awaited for twice its last duration. `status` does not call this wait a
stall. Three of the 20 banks, with a tenth of a CPU from round 3 to 78, were merged in 8, 7 and 8 of 80 rounds before, and in 10, 10
and 7 after (one run each, on three saturated cores, so the difference may be noise).

**Cost.** Each interval that has such a bank adds up to *Q* / 2 to the mean round, and single rounds can take over three times as
long as others. Slow banks are still merged less often than fast ones; otherwise every round would run at their speed.

**Test.** `test_bank_that_fits_no_extended_round_is_merged_at_a_longer_interval` and the next two in `tests/protocol/test_health.py`.

## Slow banks of a large consortium

An extended round took at most a quarter of a cohort of slow banks. If a tenth of the banks are slow, each then had 30% of the others' turns (12 against 40
in 400 scripted rounds of 80 banks). It now takes as many as give them equal turns, in place of other banks and while those make the quorum. That adds no wait, because the round waits for slow banks anyway.
The test is `test_slow_banks_of_a_large_consortium_get_as_many_turns_as_the_others`.

My first version added them to the cohort. On a loaded machine many banks count as slow, and a run of 150 banks then merged up to 115 in a cohort of 60. With simulated noisy compute times
(150 banks, 50 rounds, three seeds; the new versions with groups):

| version | banks a round | in extended rounds | most | round, s |
| --- | --- | --- | --- | --- |
| A quarter of a cohort | 48 to 50 | 64 to 65 | 91 | 1.08 to 1.11 |
| Equal turns, added | 60 to 63 | 106 to 115 | 133 | 1.07 to 1.13 |
| Equal turns, in place of others | 55 to 57 | 82 to 86 | 95 | 1.07 to 1.12 |

The first version gained nothing on the simulated reference network. There, banks with a tenth of a CPU cut their rows until they need about *Q*, so few count as slow, and they
miss about half of their ordinary turns. They had 0.45 to 0.49 of the others' contributions with 600 banks, before and after, and 0.55 to 0.65 before and 0.55 to 0.68 after with 200 (three seeds).
Awaiting them in every round would put nearly every round at their speed.

Weighting a slow bank by the inverse of its participation was not tried. In a small consortium the weight would be 8 to 32, far above the norm limit
that bounds one bank's influence. `test_slow_bank_of_a_small_consortium_is_merged_in_half_of_the_rounds` remains an expected failure.
