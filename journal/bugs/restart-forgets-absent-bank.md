# A retraining forgot what an absent bank had taught

**Finder.** An independent tester (a model).

**Symptom.** With one bank of five down, a warm start on grown tables replaced the whole parent. That bank's AP fell from 0.29 to 0.10.

**Cause.** A restart needed only 80% of the parent's banks, and lifted the limit on the replaced share. The absent bank has no vote in any comparison.

**What failed.** I first only refused the restart, and relied on the documented limit: four banks replace four fifths of the parent. That limit protects
nothing. Continued training forgets the pattern too, and a fifth of the parent's weights does not hold it.

| AP of the absent bank | Before the run | Restart | Continued, share 0.8 | Network kept |
| --- | --- | --- | --- | --- |
| The reported case, seed 0 | 0.29 | 0.10 | 0.099 | 0.289 |
| Seed 1 | 0.262 | | 0.083 | |

In `benchmarks.learning.retraining`, continuing cost the absent bank 34%, 26% and 14% in three of eight consortia, and gained the mean at most 3%.

**Fix.** A run that lacks banks keeps the parent's network and trees. It adopts only effects that have risen much, so a new fraudulent merchant is still learned.
A cold start that lacks banks is not promoted. Of up to 50 banks none may be absent; the allowance grows to a fifth at 300, where one bank shapes little and some are always down.
Those two numbers are a judgement, and not measured.

A bank can also go down after the restart. Up to 50 banks are therefore counted again in the last 40% of the training, each once. The contributors of one round would not do: with dropouts, no round has all.

**A new bank hid an absent one.** Counts cannot tell them apart: a tester saw 0.293 fall to 0.099 that way. Above 50 banks, one that stopped during the run was not noticed either.
When training ends, the leader now reads the names in the commit records: those of this training after its first quarter, and of each of the last seven runs behind the parent and the baseline.
If too many are missing, it merges that round again with their number, which the state's header stores for the audit. The tester's case keeps 0.283.

| Design | Why not |
| --- | --- |
| Hashed names in the model | Every bank downloads it, and could confirm a guessed member |
| A secret of each bank, summed into the model | A lost state directory or a new key would look like an absence |
| The names in the last record | A random subset under dropouts |
| Every contributor of the earlier runs, whatever its share | A bank whose budget ends early in each run would block all restarts for good |
| Names as an input of every merge | Changes each stored state, and knows nothing about the versions of earlier releases |

**A bank that came back was forgotten too.** My first rule asked only for one contribution in the last 40%, like the count. But a pattern is learned in the middle of the training, while the steps are large.
Five drawn banks, training in rounds 3 to 45, all versions promoted:

| The bank misses | Change of its AP, seeds 102, 104 and 105 |
| --- | --- |
| Rounds 3 to 12 | +2%, +9%, +5% |
| Rounds 13 to 22 | -29%, -8%, -10% |
| Rounds 13 to 32 | -51%, -23%, -35% |
| Rounds 36 to 44 | +4%, +3%, +10% |
| 30% at random | -5%, +6%, -3% |
| 60% at random | -30%, -15%, -20% |

So a bank is absent if it misses a quarter of its turns, and over three standard deviations of the other banks' dropouts. Its turns are its highest share in the earlier runs, so a bank that is always slow blocks nothing.
The cost is a day without a new network if a client is down for a fifth of a small consortium's training.

**A regression.** A tester (a model) found that this took healthy banks for absent if the cohort is smaller than the consortium: 2 of 14, and up to 259 of 600 in short runs. I had tested random dropouts, but a bank
stays for five rounds and can then wait almost two passes. The allowance now grows with the share of idle banks, to 12.5 turns. With the real selector, 17 sizes of consortium and cohort, 3 to 107 rounds and up to 30% dropouts,
5 of 3,321 runs still report a healthy bank, and none without dropouts. The count in the uploads had the same flaw, and now needs ten contributions for each bank, not four.

A revoked bank is not expected by name. The counts still protect it for seven runs, because a coordinator cannot see that `rekey` has readmitted it.

**Small cohorts and short runs.** With that allowance, a bank that was down for a whole run passed for a waiting one, and a new bank hid it from the counts. But the rotation gives nobody a second tenure before all have had a first.
Once the banks that took part have six contributions on average, one with none is therefore absent. That takes 6 rounds if all are in the cohort, and 60 with a cohort of a tenth.

**A bank with wrong labels was forgotten too.** It uploads zeros, so a restart lacks it although it is in every record. Two of the six [worse promotions](../retraining-property.md) had that cause. In one, with a global head, that bank
lost a third of its AP and the others 3%. The weighting round of up to 50 banks now counts such banks, and the model stores their number. More of them than the parent had count as absent, again for at most seven runs.
Without the stored number, a bank that is always unlike the others would block seven of eight retrainings. The cost is that the other banks' new rows wait meanwhile: they had gained 6% on average from tables that grew by a quarter.
A cold start is still promoted, since it has no parent to keep.
A tester (a model) found two regressions of this. A *new* bank with wrong labels blocked the others' retraining (0.13 instead of 0.22), so the banks with right labels are now compared with the parent's. And a round without all banks gave a
random count, so only a complete one counts. A new bank with right labels can therefore hide an old one whose labels have become wrong.

**Open.** With a cohort of under half of the banks, a run of ordinary length cannot tell a bank that stops midway from a waiting one. A `warm_start` file names no run, so only the counts protect its banks: a list of names in the file would reach every bank. The audit repeats the merge with the stored number, and does not count the names again.

**Cost.** The network does not improve while a bank is down. A model cannot tell an absent bank from one that has left, so its count of banks falls by a tenth of the absent
ones in each run. One bank is given up after seven runs.

**Test.** `tests/benchmarks/test_retraining.py`, `tests/stages/test_restart.py`, `tests/coordinator/test_absent_banks.py`.
