# Taking a bank's work off a round's critical path

## Problem

On 66 machines, a bank of the large network computed for 0.39 s of a round of 1.21 s, and each round's last bank for 0.58 s. The banks' cores were 56% idle.
The earlier profile of [a bank's round](bank-round.md) predates the rows by score. A new one, of four banks of `real-typical-101`, gave:

| Part of a round | Share of the CPU time | Needs the new view |
| --- | --- | --- |
| Drawing and encoding 32,000 candidates and the fraud labels, for each member | 9% | Only the fraud labels do |
| Scoring the candidates, and thinning them twice | 24% | No, as it turned out |
| The private fit on a uniform pilot sample | 18% | Yes |
| Eight local steps | 27% | Yes |
| Whitening, and the masked encoding | 9% | Yes |

## The roofline

The forward kernel took 24% of 400 ms for about 17 GFLOP, which is a core's limit in bfloat16. So the scoring could not get faster; it could only move.
Without it, a round's layers and whitenings are an estimated 10 GFLOP, or 70 ms on one core.

## Which scores are good enough

The scores only set sampling rates, so any of them leave the gradient unbiased. I measured the noise instead of the average precision, which cannot resolve it:
the second moment of the head's gradient over the kept rows, relative to that over all candidates. Means of five or six banks, one draw each, with the code before the change:

| Scores | Round 11 | Round 43 |
| --- | --- | --- |
| None: a uniform sample | 2.24 | 2.71 |
| The round's own view and private head, as before | 1.13 | 1.07 |
| The view and head of 1 round earlier | 1.16 | 1.08 |
| Of 3 rounds earlier; of 7 | 1.17 | 1.10 |
| Of 32 rounds earlier | | 1.17 |
| The round's own view, with the shared head only | 1.33 | |

Age hardly matters, and the private head does. I had guessed the opposite.

## Design

- After an upload and after a prefetch, a bank draws and scores the next round's legitimate rows with the last committed view. The head is that of its last computation.
  A bank without a recent one fits a pilot head.
- Prepared rows stay in memory, come from a secret of their own, and serve one computation. Without them, the round selects its rows itself. That is what the
  in-process simulator and unmasked rounds do, so their results stay a function of the seed.
- A bank got six prefetches before its five rounds. It selects again only when the run has doubled its steps since the last selection.
- The round's private fit now reads half of the kept rows, about 3,600 instead of 7,000.
- A bank with a reduced work share prepares nothing, and the preparation counts in the time from which that share follows.

**The first version distorted the outlier test.** It measures an unweighted R² on the rows of the fit, which now resemble frauds: 0.22 instead of 0.25 at a bank whose shared head I had
zeroed. The evaluation compares uniform samples with the same median. With the sample's weights it is 0.24. In 30 rounds of 20 `misconfigured` banks, the wrong ones measure
0.64 and 0.66 on two seeds, against 0.64 and 0.65 before, and get the weight 0.

## Gains

CPU milliseconds, as the mean of 32 rounds at four banks. All four versions ran at once on one core of a loaded machine, and that on three cores.

| Version | In the round | While waiting |
| --- | --- | --- |
| Before (f6df7e14) | 444-463 | |
| The fit on the kept rows, and the last round's head for the scores | 402-411 | |
| And the selection before the round | 274-278 | 133-137 |
| The same at a bank that needs a pilot head | 266-281 | 217-229 |

Five rounds cost at most one pilot selection and five others, 2.28 s, and cost 2.28 s before. So `simulate`, whose cores are never idle, should neither gain nor lose; I did not time this change by itself with 600 banks.

On 66 machines, one run each on `typical` seed 1: the median computation went to 0.27 s, and the last bank's to 0.44 s, from 0.39 and 0.58 s on seed 0. The mean AP of all banks was 0.2051, against 0.2043
for f6df7e14 on seed 1.

| Other change | Evidence | Gain by itself |
| --- | --- | --- |
| A bank's first export of a model runs at normal priority | At niceness 10 the exports took 15 to 17 s beside the further cycle's rounds, and 7.7 s without | Not measured by itself |
| The fork server imports without pandas and garbage collections, as a client does | Every node of the machine waits for it | 1.7 and 1.8 to 1.1 and 1.3 CPU seconds |

## What did not help

| Idea | Result |
| --- | --- |
| The two members, and halves of the whitening, on two threads | 216 to 288 ms against 211 to 269 in turn, and worse with each thread on its own core. The machine was loaded. The calls are probably too short for the GIL, and a bank machine's two vCPUs share one core. |
| Four local steps instead of eight | 261 against 305 ms. On 66 machines, together with a refresh of the curvature in every eighth round, the mean AP fell by 0.0019 and 0.0015 on two seeds. Not measured alone. |
| The heap in huge pages (`glibc.malloc.hugetlb=1`) | Here, the first index had 1,800 instead of 20,000 page faults and a round was about 5% faster. On 66 machines, the kernel's share of the launch fell from 31% to 27%, and round 3 came no earlier. |
| Contiguous columns in the export's range limits, and hashing its files in blocks | 12 ms of 1.1 s. The export's profile is flat: 27% is the forward kernel, and no other line has 7%. |
| A smaller first index | Not tried: the vocabulary's census reads all of its 250,000 rows. |

## What stands in the way

- A bank that is alone on its machine computes for 0.19 s at the 10th percentile, 0.26 s at the median and 0.39 s at the 90th; one of three takes 0.40 s at the median. Every real-size bank has the same number of rows in a round, so the tail
  is not more work. I attribute it to the sibling hyperthread, which runs other banks' preparations, complete indexes and pages, and to slow machines.
- A page of legitimate rows costs 0.8 to 2 s besides its imports, and by the count of the draws each bank needs one during the first cycle. Commit 096285b2 repeats the cached candidates instead.
  It stays out: I estimate 2 to 4 s of the job for a little quality, and measured neither.
- The further cycle's rounds take an estimated 4 of the 18 core-seconds that a machine spends until version 1 is installed. Holding that cycle back would gain about 2 s, and was not built.
- The rest of a round is flat: 27% dense kernels, 10% whitening, 8% Newton steps of the private fit and 5% encoding.
- Ten first indexes of 0.6 to 1 s and ten exports of about 1.1 s share one core's two threads. A bank could enroll before its first index and build it when it is selected, which I estimate at 4 s of the job.
  It would end the rule that a bank with invalid tables never joins, so I did not build it.
