# A bank's computation between its grant and its upload

## Problem

In the main job at 915eace, a bank of the large network computed for 0.26 s at the median and each round's last bank for 0.42 s, against a limit of 0.07 to 0.12 s.
It then prepared its next rows for 0.13 to 0.22 s. The job of 600 banks on one machine is bound by the sum of both.

## Why the slow banks were slow

A linear regression of the 6,900 computations of rounds 8 to 103 on what the event logs of their machine show. The last column is for the three slowest of each round, which took 0.66 s.

| Condition | Adds, s | Mean over all | Mean over the slowest |
| --- | --- | --- | --- |
| None | 0.217 | | |
| The bank has reduced its work share | 0.103 | 0.09 | 0.39 |
| Each other bank that computes on the machine | 0.056 | 0.61 | 1.04 |
| Each that has just computed, and so prepares | 0.148 | 0.08 | 0.20 |
| Each that has just prefetched its first view | 0.085 | 0.10 | 0.23 |
| The round uploads covariances | 0.049 | 0.29 | 0.29 |
| The machine still builds a complete index | 0.041 | 0.11 | 0.18 |
| The first round of a turn | 0.017 | 0.21 | 0.30 |

The coefficients also absorb a machine's speed. With none of these conditions, a bank took 0.17 s at the 10th percentile and 0.32 s at the 90th.

**A reduced work share was no relief.** The preparation counted as computing time, so 9% of all computations ran on about half of the rows. Such a bank prepared nothing, and so scored
its candidates during the round. **A new page of rows** replaced the bank's `BankData`, and with it the prepared rows and the cached validation rows. No event shows that; I found it in the code.

## Method

Four rounds at each of six banks of `real-typical-101`, on recorded views of steps 14 to 18, with one refresh of the curvature among them. Times are CPU milliseconds of `train_masked` and `prepare_batches`.
The old and the new version ran at once on one core of a loaded Intel Xeon, and that on several cores. With fixed sampling rates, the new uploads differ from the old by 0.1% of their norm.
A real client spends about 15 ms more in a round on its view, its masks, its progress file and its connection, so the arithmetic is what matters. With ten real clients on three cores,
all changes took the CPU time from a grant to its payload from 261 to 209 ms, and that between rounds from 93 to 75 ms. That is one run each.

## Changes

| Change | Round, before | After | Preparation, before | After |
| --- | --- | --- | --- | --- |
| One kernel for each pass of the network | 247 | 224 | 145 | 122 |
| Scores with 8-bit operands | 224 | 228 | 122 | 82 |
| Encoded rows from the preparation, one whitening, the members' sums in a kernel, diagnostics from one member | 228 | 213 | 82 | 83 |
| The information's products in a kernel: 0.54 instead of 0.94 ms for each Newton step | 213 | 208 | 83 | 84 |

That is one run with all five versions on one core. A preparation with a pilot fit went from 236 to 152 ms.

**One kernel for each pass.** The operands of a batch of 1,100 rows took 8 MB in float32, so each product read the third-level cache and emptied the second for the interpreter.
The products ran at 34% to 48% of the core's rate on registers, and now run at 55% to 66%. A tile of 32 rows passes through all layers. Only the activations' arguments are stored, and the backward
pass recomputes activations and slopes for 128 rows at a time. It transposes each gradient in registers, so that the weights' gradient needs no sums across lanes.
Training on Intel now also uses the 14-bit reciprocal root. Exact scores have the same bits as before.
With bfloat16, the median direction differs from that in float32 by 2%, as before. With AVX2, training takes as long as before.

**Scores with 8-bit operands.** The candidates' scores only set sampling rates, so any precision leaves the gradient unbiased. AVX-512 VNNI multiplies bytes at four times the rate of float32, and twice that of
bfloat16. The ranges of the activations come from 512 of the rows. The logits, whose deviation is 1.3, then have an error of 0.05. Under the exact logits, the second moment of the head's gradient over the kept rows is
1.134 times that over all candidates, against 1.131 with exact scores and 6.1 with uniform rates; at worst it rose by 0.8% in 62 selections.
In a simulated run of 100 steps, the error stayed below 0.06 and that rise below 0.7%. Other processors score as they train.

**Whitening.** Each batch's direction is whitened once, which serves the local step, the upload and the covariances. That is 16 products with triangular factors, of 0.66 ms each.
Before, a round had 9 full ones of 1.16 ms and their squaring, and 8 more with covariances. Split or small factors and custom models use NumPy, and there a round without covariances has 16 products instead of 10.

**Slow banks** prepare rows for their next work share. A preparation counts as computing time only as far as it exceeds the idle time after it. A round with a lower share thins the prepared rows.

## On the reference network

The same replay on two idle AMD EPYC (Zen 4) machines, with four banks. Old and new alternated three times on each; the third time beside a second such process.

| CPU ms | 915eace | New |
| --- | --- | --- |
| A round | 185, 156, 166; 195, 194, 169 | 147, 135, 148; 175, 188, 140 |
| A round with covariances | 219, 184, 209; 218, 226, 208 | 162, 149, 165; 203, 214, 154 |
| A preparation | 103, 86, 90; 103, 104, 92 | 70, 66, 73; 83, 87, 68 |

In one run of the main job, which also had other changes and other machines, the median computation went from 0.262 to 0.234 s, and that of each round's last bank from 0.418 to 0.346 s.
Of the computations, 2% had a reduced work share instead of 9%, and covariances added 0.019 s instead of 0.049. Version 1 had a mean AP of 0.3057 at all banks, against 0.3047.

## What did not help

| Idea | Result |
| --- | --- |
| The two members on two threads, now that a pass releases the GIL once | The local steps took 86 and 97 ms on two pinned cores against 71 and 103 in turn, for up to 90% more CPU time. |
| The same with a lock that only the kernels release | 83 and 71 ms. The machine's load varied more than that. Unpinned, Linux kept both threads on one core. |
| bfloat16 on Intel without AMX | Its instruction has half the rate of float32: 80 against 164 GFLOP/s. |
| One forward pass for the fit, the fraud labels and the trusted rows | 180 and 191 against 183 and 190 ms. It saves 2,400 rows, but the fit then reads a strided view of a larger array. |
| The likelihood's offsets once for each batch, and their normalizer in the kernel | Under 1 ms. |
| One pass fewer in the vocabulary's lookup | 1.8 against 2.0 ms for a member's candidates. |
| Masks, seeds and envelopes before the view | Not built: all masking takes 3 to 5 ms, of which the streams are 1 to 2. |
| Drawing the fraud labels before the view | Not built: 4 ms, and their rates would lag one round. |
| Starting the private fit from the last round's | Not built: 3 of about 7 Newton steps, or 2 ms, and a bank could stay in a local minimum of the latent classes. |

## What stands in the way

The aim was half of the round and 60% of the total. The round has 84% to 86% of its time, and the total 74% on Intel and about 83% on Zen 4.

- A round's passes are about 9 GFLOP, and take 40% of its time on both processors. On Zen 4 they run at 100 to 115 GFLOP/s, where a core reaches 175 on registers. I had no such machine on which to tune them.
- Whitening takes 8% and the encoding 6%. The rest is 29,000 calls, in which no function has over 3 ms. Two attempts to merge such calls gained nothing measurable.
- A bank that is alone on its machine needs 0.21 s in the main job, and the replay about 0.16 s on an idle cluster. Its view and masks explain 10 ms of that. I attribute the rest to the other virtual machines of the host, which all compute at once.
- Only less arithmetic would halve the round: fewer steps, rows or members. Each member trains on 1,000 legitimate trusted rows, 13% of its rows, even with one trusted fraud.
