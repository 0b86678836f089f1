# The slow rounds after the network's training

**Problem.** In the main job at 915eace, the 15 tree rounds took 20.1 s. Their median was 0.51 s, and six took over a second:

| Round | Seconds | Why |
| --- | --- | --- |
| Categories | 1.27 | The banks download the network again (0.36 s for the last), and label their rows (0.56 s) |
| Bins | 2.32 | The leader imports numba and compiles (1.5 s) |
| First of boosting | 5.15 | Every bank does (1.9 s), and the leader compiles the split search (2.2 s) |
| Three later ones | 2.3 each | The quorum needs banks that have just joined the cohort |

CPU times below are from one Intel Xeon core, on seven whole tables of `typical` seed 100 with the large network.

## Each change

| Change | Gain by itself | Same bits? |
| --- | --- | --- |
| No numba: a bank's two loops use [the network's compiler](bank-round.md), and the server searches all histograms at once in NumPy | A bank's first round of boosting takes 0.45, 0.41 and 0.51 s instead of 1.87, 1.78 and 1.78 (0.9 with a warm cache). The leader saves 1.9 s. | Yes |
| A bank labels and bins its rows when it prefetches the view | Its first round then takes 0.006 s | The head's sample has another secret |
| The history's rows keep their indices in the entity's tables; row keys are hashed in blocks; the mixture round scores the trees once | An export with trees takes 2.7 to 3.7 s instead of 4.7 to 5.2, and the mixture round 1.3 s instead of 1.9 | Yes |
| No second Newton step of the correction after a first that changed nothing | One round, 0.8 s, before version 1 and again before the trees | One round fewer |
| The trees' view has the network under the correction's name | That view has 4 kB instead of 732 kB | Only the view differs |

The last two are the third revision of the stages' rules. Under the second, all 107 commits after the training of `typical-100-20` equal those of 915eace.
`tests/trees/test_splits.py` keeps the order of operations on which that depends.

**In the main job,** with one run of each version on the reference network, the 15 tree rounds fell from 20.1 s to 7.3 s. Their median is 0.44 s, and the longest, the categories round, takes 0.89 s: twice the
median instead of ten times. The evaluation before version 1 took 1.1 s instead of 1.8, and the second one 3.0 s instead of 3.9, of which the comparison has 2.1. The tree stage was not timed with killed banks, nor with 600 banks on one machine.

**On real processes.** `simulate` with 40 banks of 100,000 rows and more, a cohort of 15 and a cold cache on three cores, three times alternately. The new side also had other changes of the same days.

| | 915eace | New |
| --- | --- | --- |
| 102 tree rounds, s | 64.4, 62.3, 63.8 | 49.5, 46.5, 47.3 |
| First round of boosting, s | 10.4, 12.3, 12.2 | 0.4, 0.5, 1.3 |
| Categories and bins, s | 8.6, 10.2, 8.3 | 6.7, 7.9, 7.6 |
| Mixture round, s | 12.8, 12.8, 11.9 | 8.5, 9.1, 7.7 |

**Quality.** The expected average precision of `typical-100-20`, `-101-20` and `-102-20` was 0.1327, 0.1833 and 0.1871 before, and 0.1324, 0.1832 and 0.1872 after.
Data on which trees matter most [gained 1% to 9%](bugs/uneven-banks-undercounted.md) from another change. IEEE-CIS was not run again.

## What failed, or was not built

- The NumPy split search first ran for each tree, and took 8 ms of a merge in calls alone. For all trees at once, a merge takes 15 to 17 ms against numba's 13 to 14. Assigning cells in NumPy costs a bank 1 ms a round.
  A kernel would save both, but the servers would then need the compiler.
- Keeping one cohort until the first test of the gain would spare about 190 of 600 banks their preparation, an estimated 2 s on 32 shared cores. On the reference network the prefetch hides that work, and the first trees would see a tenth of the banks.
- Testing the gain before round 13 saves 0.4 s a round. [A small gain shows late](tree-gain-test.md), so the test stays.
- Banks still export a version whose trees were discarded, although it equals the interim one. That does not occur in the main job, whose second version has a further cycle.

## What stands in the way

- The categories round needs a head fit and the posteriors, 0.29 s for a bank of a large consortium, and the bins round the entity's tables. No bank can begin earlier, because only the
  correction's commit says that trees follow. On shared cores those two rounds stay far above the median: 3 to 4 s against 0.4 s in the runs above.
- The mixture round and the export label all of a bank's rows again, to build the history that the export will have. That is 0.9 s of each.
- With 700,000 rows, a round of boosting takes a bank 25 ms: 10 to add two trees, 7 for the derivatives, and the rest for the sample and the upload.
