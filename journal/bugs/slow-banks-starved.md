# Slow banks were rarely or never merged

**Found by.** The project lead's checks (a model). A developer (a model) then saw three of 20 banks with a tenth of a CPU merged in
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

**Test.** The last three tests of `tests/protocol/test_health.py`.
