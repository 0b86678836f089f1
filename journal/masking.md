# Masking: secure aggregation with the coordinators as key holders

`src/fallowmere/masking/` is the pure code, and `stages/masked_rounds.py` gives each stage its masked layout. This entry replaces the design in
secure-aggregation.md; key-holders.md has the coordinators' side.

## Problem

An aggregator estimates a bank's fraud count within a median factor of 1.25 to 1.8 (docs/security.md). The earlier design masked each bank's own
rows, whose indices reveal its categories, and let the leader hold the only key, so nothing kept it from unmasking two overlapping sums.

## Design

1. A bank rounds its update to integers, subtracts one AES-CTR mask for each seed, and signs an *envelope* with the seeds under HPKE.
2. There is one seed for each complement of a largest minority: 1, 3 or 10 for 1, 3 or 5 replicas. Every majority has all, and no minority does.
3. As an upload arrives, its aggregator and a majority of the replicas each send the leader an *opening*, a linear function of their share. The openings add up to a norm check.
4. The leader replicates a *seal*: the accepted envelopes and their masked total. Once that write is acknowledged, the replicas release the sum of the masks.

| key holders | verdict |
| --- | --- |
| The other banks, with pairwise masks | Three exchanges with each bank, which must stay online (secure-aggregation.md) |
| The leader alone | It can unmask any subset. |
| Four separate servers, any three | Stops when a region with two of them is lost, and needs its own protection against old disks |
| The coordinators | Chosen. The log already has one acknowledged value for a round, and they are up whenever a round can commit. |

| party | learns |
| --- | --- |
| All aggregators | Who uploads when, and the challenge |
| A minority of the coordinators, even with all aggregators | One sum a round, its cohort list, a coarse histogram of the cohort's norms, and each upload's opening |
| A majority of the coordinators (with one replica, that one) and an aggregator | Every upload |
| The leader and all other banks of a sum | The remaining bank |

Servers are trusted to follow the protocol. A leader that claims a false acknowledgement to two different followers gets two sums.

## Bytes

A bank has about 36.7 MB an hour for all stages. A prototype with 16-bit words for the largest possible sum took 174 kB in an ordinary round and 298 kB in one with
second moments. The plain codec takes 40 and 85 kB.

**Words hold the expected sum, not the largest.** The banks' directions are mostly independent, so their sum is 4% of 60 limits. A word covers 9 deviations of the
sum that earlier rounds predict, and its unit gives the sum the relative error that the plain codec gives one upload. That makes 8, 9 and 10 bits for 10, 60 and 240
banks. A sum that has grown threefold is recognized by its norm, and its round is skipped. The first update round has no estimate, and holds any sum in 13 bits.
A dense part of under 4,096 values always holds any sum (bugs/small-matrix-overflow.md).

**Tables are rotated too,** and have a public schedule: the 2,048 effects rows with the largest earlier sums in every round, and up to 6,144 others in turn.

Each option by itself, for the `full` model, 60 banks and 35 steps. Sizes are for an ordinary round and one with moments. AP is relative to the plain codec, on the tuning
data `typical-100-60` and `typical-101-60`, and on `real-typical-100-60`. Each figure is one run, and the runs under Results scatter by about 1%.

| option | kB | AP, small banks | AP, real size | overflows |
| --- | --- | --- | --- | --- |
| Worst-case range, 16 bits; the first 4,096 rows and 12,288 in turn | 313 with moments | not run | | |
| Expected range; 6 bits of precision for moments and tables | 130 / 216 | not run | | |
| 4 bits for all, and a quarter of the limit for rotating rows (A) | 112 / 183 | -0.2%, +0.1% | -1.7% | 9 at real size |
| A with 2 bits | 100 / 164 | -0.5%, -0.2% | | |
| A with half the rows | 90 / 161 | -0.3%, +0.6% | | |
| A with a wider range for rotating rows (B) | mean 158 | | -1.7% | 4 |
| B with half the rows | mean 128 | | -1.0% | 2 |
| B with rows ranked by earlier sums | mean 157 | | -3.3% | 0 |
| The same with half the rows (C) | mean 127 | | -2.1% | 0 |
| C with the plain codec's tables, to locate the loss | | | -0.1% | 0 |
| **C with 9 bits for tables (chosen)** | **105 / 176** | | **+0.8%** | 0 |

Two guesses were wrong, and small banks hid both.

- *The vocabulary's order finds the heavy rows.* At real size every bank holds thousands of values, so their order is arbitrary. Heavy rows fell into the turns, whose norms then differed tenfold and overflowed.
- *An error of 1% of a table's energy is small.* A few rows have nearly all of it. At 4 bits the noise exceeded most rows, and a fifth of the decoded curvatures were negative.

Not tried: subtracting the identity from the second moments, which are 71 kB; and weighting a turn by less than its period. Rows below two deviations of the rounding noise are dropped; that gain was not measured by itself.

## Results

`python -m benchmarks.privacy.masking typical-0-60 typical-1-60 typical-2-60 --rounds 35`, on 25a3c0f: the default algorithm with its evaluation, the `full` model and three
replicas. Every upload after round 1 passed the real checks, and none was rejected.

| data | AP, plain / masked | busiest bank, MB | overflows |
| --- | --- | --- | --- |
| `typical-0-60` | 0.2234 / 0.2234 | 2.40 / 5.19 | 0 |
| `typical-1-60` | 0.1215 / 0.1196 | 2.40 / 5.20 | 0 |
| `typical-2-60` | 0.2186 / 0.2197 | 2.40 / 5.43 | 1 |
| `real-typical-0-60` | 0.2980 / 0.2970 | 2.40 / 5.26 | 0 |
| `typical-0-10` | 0.1820 / 0.1787 | 1.99 / 3.59 | 0 |
| `typical-1-10` | 0.0761 / 0.0771 | 2.03 / 3.68 | 0 |
| `typical-2-10` | 0.1776 / 0.1740 | 2.65 / 5.10 | 0 |

The runs of 10 banks have `--replicas 5` and no `--rounds`, and send 88 / 151 kB. The mean change of AP is -0.4% with 60 small banks and -0.9% with 10; one run at real size lost 0.3%. The means meet the goal of 1%,
but single runs lose up to 2%, and three seeds cannot tell those means from 0 or from 1%. I did not find which part overflowed once.
By extrapolation, a bank that is in 150 rounds sends 19 MB.

CPU ms on one core of a busy AMD EPYC, as the median and the worst of the rounds' means:

| step | 60 banks, 3 replicas | goal |
| --- | --- | --- |
| Bank | 5.5, 8.9 | 10 |
| Aggregator, for each upload | 0.9, 2.0 | 1.5 |
| Follower's opening, for each upload | 0.8, 1.6 | |
| Leader's opening and verdict, for each upload | 0.9 + 0.6, 1.8 + 1.0 | |
| Each server, at the start of a round | 1.7, 7.2 | |
| Release at a follower / at the leader | 4.5, 9.3 / 8.9, 18.2 | |
| Unmasking | 1.2, 2.6 | |

With five replicas and 10 banks, a bank takes 5.3, 10.4 and a follower 1.2, 2.6. The aggregator misses its goal in the worst rounds. An opening has 6 to 9 kB, and a seal 138 to 263 kB. Packing each sketch in its own word size cost 0.2 ms at every
party and 0.5 ms in the verdict, for under 1 kB, and was dropped.

## The checks

**No cryptographer has reviewed this construction.** A bank that gets the challenge from a server defeats it.

**Parts of over 512 values** are rotated. The servers open 64 sums of secretly chosen words with secret signs. The bank adds normal padding
that fills its norm up to the limit, so an honest sketch's energy is about chi-square with 64 degrees of freedom, whatever the norm. The threshold
is 157, which that distribution exceeds with probability 1e-9. A dense payload at f times the limit passes with probability P(chi-square < 157 / f^2)
if the words are wide. That was my first statement for all words, and wrong: it gives 3e-6 at f = 2.5, where 1 of 2,000 passed, because narrow sketches wrap around.

- A sketch of all words would wrap around in 9 bits. A bucket therefore adds only as many words as fit, at least 8. Sampling is sound because the
  modulus bounds each word: a large norm needs many large words.
- With wide words, two huge ones have a large norm, and cancel if they share a bucket: 1 in 64. So each word is in up to four buckets, which gives about 16^-4.
- The opening reveals 64 projections. At the usual quarter of the limit, 15/16 of their variance is padding. A bank at the limit has almost none.

**Shorter parts** steer stopping, and 64 projections would reveal them. They get an exact check of a sum of squares in the field of 2^48 - 59
(`checks.py` has the equations), which a false norm passes with probability at most 2^-29. A ring of 2^64 has no such bound. A norm that is right
only modulo the prime is at least 2^24, four times the noise of 64 further projections, which is 256 times the honest norm. The blinding vector
is the sum of the seeds' streams, so it costs no bytes.

`python -m benchmarks.privacy.masking_checks --trials 2000`, for 4,096 words and 64 short values, accepted this many:

| payload | narrowest words, 10 bits | usual words, 9 bits | first round, 13 bits |
| --- | --- | --- | --- |
| honest, at the limit | 2000 | 2000 | 2000 |
| honest, a tenth of the limit | 2000 | 2000 | 2000 |
| dense, 1.25 times | 1996 | 1998 | 1995 |
| dense, 1.57 times | 1103 | 1214 | 1006 |
| dense, 2 times | 23 | 40 | 9 |
| dense, 2.5 times | 0 | 1 | 0 |
| dense, 4 times | 0 | 0 | 0 |
| spikes, 2 times | 265 | 197 | 0 |
| spikes, 3 times | 0 | 0 | 0 |
| spikes, 5 times | 0 | 0 | 0 |
| random words | 0 | 0 | 0 |
| short, 1 unit above | 0 | 0 | 0 |
| short, wrapped square | 0 | 0 | 0 |
| counted twice | 0 | 0 | 0 |
| negative count | 0 | 0 | 0 |

So a hostile bank can have about 1.3 times the limit safely, and twice the limit in one round of eight. The figures of 1e-9, 1e-5 and 2^-29 are derived, not measured.
Several hostile banks together can also overflow a sum, and so skip a round; the next round's words hold any sum.

Finding a sender by bisecting the cohort was rejected: it releases overlapping sums.

## One sum for each round

`sealing.Sealer` is the leader's side, and `release.ReleaseRule` a replica's.

| event | result |
| --- | --- |
| Dropout, top-up, abort, lost aggregator | Nothing is released before the seal. |
| New leader | It writes a stored seal again, and then asks for the masks. A seal that only a minority had may be replaced, because nobody has released it. |
| Old disk | The replica releases nothing until it has caught up. |
| Restore or override | The round whose challenge is in the restored state is skipped. Later rounds get new challenges, for which old envelopes are void. |
| A bank's ciphertext is invalid only for a replica that was not asked before the seal | Another holder answers. Otherwise the round is skipped, and the reason names the bank. |
| A bank requires more banks than the round has | `select_sealable` leaves it out. |

A flag "restored" in memory would be lost in a crash before the skipped round commits. The rule therefore compares a stored `history_id`.

`tests/masking/schedules.py` runs both state machines on a model of the log, with lost, repeated and reordered messages, racing leaders, old disks and
restores: 30 schedules of 400 steps for each of 1, 3 and 5 replicas. It catches four planted second releases: a new leader that ignores the stored
seal, a leader that seals again, a restored round that is not skipped, and a replica that releases a seal which is only stored. It is not the real
replication code.

## What sums reveal

`python -m benchmarks.privacy.sum_regression typical-0-240` regresses 150 sums of the effects table on their cohort lists, and estimates each bank's
fraud labels. The figures are error factors on one data set of 240 banks, and lower bounds on the leak.

| observer sees | median | p90 |
| --- | --- | --- |
| Nothing | 2.78 | 11.8 |
| Single uploads | 1.30 | 2.0 |
| Sums of all rows | 1.58 | 2.9 |
| Sums of rotating rows | 1.85 | 4.1 |
| Sums of all rows, fixed groups of 12 | 2.92 | 12.1 |
| Sums of rotating rows, fixed groups of 12 | 2.92 | 12.1 |
| **The same with 30% dropout** | **1.86** | **4.6** |

Groups do the work, and independent dropout undoes it: the lists then separate the banks again. That misses the goal of 90% of the factor without
uploads. Sealing only complete groups would close it, but at 30% dropout 1% of the groups of 12 are complete. selection-groups.md and docs/security.md have the later figures, also for
small consortia, tree histograms and several runs.

## Masking every stage without another round

**The first step has no norm limits.** The plain codec admits any norm up to 65,536 and has the precision for it.

| option | verdict |
| --- | --- |
| One round of 7 kB that only counts the norms | The first version, measured above. A run with `rounds.count = 3` would lose half of its steps. |
| Words for the whole range, about 80 bits | Not built: 700 kB, and the checks would bound nothing. |
| **Each bank sends its direction with norm 1, and its norm as a counter** | Chosen. The server multiplies the sum by the mean norm, of which the top tenth is capped. |

The first step thus weighs the banks equally. With it, and with round 1 and the evaluation masked too, in the simulator with the `full` model and 35 steps:

| data | AP, plain / masked | rounds | busiest bank, MB |
| --- | --- | --- | --- |
| `typical-0-60` | 0.2233 / 0.2238 | 40 / 40 | 2.40 / 5.27 |
| `typical-1-60` | 0.1216 / 0.1213 | 40 / 40 | 2.40 / 5.28 |
| `typical-2-60` | 0.2182 / 0.2189 | 40 / 40 | 2.40 / 5.32 |
| `typical-0-10` | 0.1830 / 0.1825 | 40 / 37 | 2.40 / 4.11 |
| `typical-1-10` | 0.0776 / 0.0752 | 40 / 40 | 2.40 / 4.44 |
| `typical-2-10` | 0.1648 / 0.1799 | 28 / 40 | 1.79 / 4.59 |

The mean change is +0.1% with 60 banks. With 10 it ranges from -3.1% to +9.2%, where the plain run stopped early; secret batches make each pair two independent runs.

On a busy core, `python -m benchmarks.privacy.masking typical-0-20 --rounds 16` gives a bank 5.0 ms for the encoding and 2.4 ms for the masks in the median round, and at most 5.5 and 3.1.

**Statistics need more than 16 bits.** A bin's variance is a difference of moments that must resolve 1e-7, and an empty bin must be exactly 0.

| option | verdict |
| --- | --- |
| Field elements under the exact check | Its opening is as long as the vector, and its joint norm of 2^14 leaves 12 bits. |
| Words of 48 bits | A second kind of word and of check, for the same bytes |
| **Further parts with the previous part's rounding error** | Chosen. They have the same checks. Banks round independently, so each further part adds about 10 bits at any cohort size. |

With values on a grid, and an error under half its step, rounding the sum makes it exact. The tests get the scaling of exact sums from 1 to 1,024 banks, which the
plain codec does not give, because it samples the bins. The price is the bound: the plain codec limits each column's mass, and a Euclidean limit on all columns lets a
hostile bank put about 2 sqrt(n) times its weight into one of n columns. A part for each column would cost 6 kB a column instead of 3, and would not bound the votes.

**Segments and sources** have 262,144 mostly empty buckets each. The keyed census cannot carry them, because the server needs the public bucket. They travel in
count-min sketches of 8 rows of 512 and 128 cells, and the server takes out the bucket with the largest bound first. The narrow bins, of which a bank has one in a column,
share their sums modulo 7, which saves 45% of a column's bytes.

**Repeated statistics.** A census that is repeated for a tie of keys keeps the scaling of its first sum, so the histograms are summed once. The evaluation's steps sum
nearly the same values, so their commits have the metric `next_repeats_sum`, and the leader seals the same banks or at least three others. Batches and rounding come from a new
secret in each call, so a bank stores none. Two runs still sum the same histograms; only the fixed groups protect those.

## The cost with 600 banks

docs/performance.md, "On one machine", has three alternating runs of each commit. The job takes 1.6 times as long, in wall and in CPU time.

| part | before | after |
| --- | --- | --- |
| A round of the network, from the sampled rounds | 0.75 to 0.9 s | 0.9 to 1.1 s, with about 65 banks merged instead of 60 |
| The 103 rounds of the trees | | 105 to 125 s |
| Mean AP | 0.349 | 0.345, lower in each of the three pairs |

The trees gain nothing on this data, so two thirds of the added time buys nothing here. They gain 0.06 on IEEE-CIS, and only the evaluation at their end
tells the two cases apart; an earlier check could end them. The loss of 1% is at the limit of the goal, and larger than the simulator's figure for 60 banks.
Its cause is not isolated: this comparison includes the fixed groups, the rotating rows and the model's other changes. No round was skipped.

## Payload sizes before the large network

| Payload, kB | Round 1 | Round with second moments | Other round |
| --- | --- | --- | --- |
| `small`, 4 banks: plain / masked | 154 / 196 | 53 / 86 | |
| `full`, 10 banks | 154 / 202 | 85 / 147 | 40 / 86 |
| `full`, 60 banks | 154 / 225 | 85 / 172 | 40 / 105 |
| 430 columns, 4 banks | 422 / 1,067 | 66 / 118 | |
