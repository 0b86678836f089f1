# The two ends of the main job, and the banks' background work

## Problem

At 915eace, round 3 of the [main job](where-the-time-goes.md) committed after 15.3 s, and 99% of the banks had version 1 only 16.5 s after its commit. Ten banks share a machine with two vCPUs.
The event logs of that run showed that the order of the work cost more than its amount.

| Observation | Figure |
| --- | --- |
| A machine's ten first indexes ran at once, and all ended last | Round 1 had 9 or 10 banks on each of five machines. Its median computation took 1.05 s, for 0.1 s of work. |
| A bank [without a stored meter](bugs/handshakes-forgotten-with-disk.md) waits 3.9 s before it connects, and that began after the imports | The leader was ready at 4.7 s. The median bank began to wait at 3.1 s, and was connected at 7.5 s. |
| Index builds of idle priority slowed the rounds | The 90th percentile of a computation was 0.65 s until 30 s, and 0.45 s afterwards. |
| A prefetch arrives when the neighbours begin to compute | With two computations on a machine, their 90th percentile was 0.58 s beside a bank's first preparation, and 0.39 s without. |
| The slowest exports shared their machine with the further cycle | The median machine computed 8 uploads before its last export, after 9.5 s. The five slowest computed 11 to 21, and took 13 to 22 s. |
| The model's download is not the limit | It reached half of the banks in 1.4 s and all in 3.7 s, while the others' exports filled the cores. |

## Changes

`work_priority.py` orders the work through locks on single bytes of one file. A bank has its own file. In the measurements below, the banks of one machine shared one, which
[was taken back](#the-shared-file-was-taken-back). A lock can be tested without taking it, so an idle process never blocks a round. Every wait is bounded.

The local runs have ten real-size banks on two Xeon cores, and six servers on two others. The machine was loaded.

| Change | Gain by itself |
| --- | --- |
| One first index for each core at a time, paused during computations | The first two banks had their index at 2.0 s instead of 3.6 s, and the last at 5.1 instead of 4.8 s. One pair of runs. |
| The same for complete indexes, and pages only after them | Six were complete by 22 s instead of two. The same pair. |
| Computations wait for first exports, at most 15 s | All ten exports took 10.9 instead of 22.4 s. The same pair, in which several exports had to build their index. |
| A preparation waits for the neighbours' computations, at most 1 s | Rounds of 0.51, 0.52 and 0.48 s instead of 0.51, 0.53 and 0.55 s, which is within the noise. The reason to keep it is the count above. |
| The wait for the first connection counts from the start of the imports | Round 1 committed at 5.6, 4.9 and 4.9 s instead of 6.4, 6.1 and 6.1 s. In `simulate` with 40 banks and the real window, the median bank joined after 1.5 and 1.3 s instead of 5.0 and 4.7 s. |
| An export verifies the cache once, loads no head that it has just fitted, and computes row keys only for rows that it scores | 0.54 to 0.50 CPU s with the small network. With the large one it is within the noise of 0.9 s. The tensors have the same bits. |
| The client compares only the head of its export with the stored head | It read and hashed 21 MB after 4, 6 and 10 s, while its neighbours exported. Counted, not timed. |
| The fork server imports the cache builder, and plain ids skip a regular expression | 2.5% of a first index, in three of three pairs. The caches have the same bytes. |

The meter's bound is unchanged: each process pays for a connection with its own lifetime. A restarted child of a fork server gets no credit for the server's.

## On 66 machines

One run each, on different sets of machines. The second also has other changes to the rounds. Its launches were spread over 2 s, its leader was ready only after 8.0 instead of 4.7 s,
and one of its machines took over twice the median CPU time for its exports. It predates the earlier connection.

| | 915eace | With the other changes above |
| --- | --- | --- |
| From the first grants to round 3, s | 8.7 | 5.6 |
| Median computation in rounds 1, 2 and 3, s | 1.05, 1.06, 1.02 | 0.37, 0.64, 0.31 |
| 90th percentile of a computation from 15 to 30 s, over that after 60 s | 1.44 | 1.22 |
| The same of two computations beside a first prefetch, over that without | 1.49 | 1.21 |
| From the commit of version 1 to 50%, 90% and 99% of the exports, s | 5.8, 10.3, 16.4 | 5.7, 8.6, 12.7 |
| The round after that commit, s | 1.5 | **8.9** |

That round is the first of the further cycle, so it does not delay version 1. It is the price of the earlier exports. The next twelve took 15.4 instead of 16.9 s, so the further cycle loses about 6 s. Two more changes followed from that run:

- **Downloads in turn.** Aggregators serve the model in the order of the requests. The three machines that ended last got their second model after 2.2 to 2.8 s, and the median one after 1.0 s.
  A machine now downloads one model for each core at a time. I expect 1 to 2 s at the slowest machines; that is an estimate.
- **A complete index pauses only in its first 40 s.** The slow machine's last one ended after 106 s. An export that lacks it builds it again, which would cost seconds once training is shorter.

A third run, at 7d2a675 on the second run's machines, had all of these changes. Its first grants came after 5.2 instead of 6.8 s, and **round 3 after 10.0 instead of 15.3 s**.
Nine of ten machines had their second model after 1.0 instead of 2.2 s. Half of the exports were installed 4.9 s after the commit, and **90% after 7.7 s**. The round that waited took 6.6 s.

**99% were not reached** in the 26 s until that run was stopped. The slow machine of the second run was now saturated throughout, and had 6 of its 11 complete indexes when version 1 came after 99 s.
Its exports then had to build the others. All other machines had their indexes, and had exported after 14.2 s. A background build then waited only 60 s for its turn, after which that machine's last builds ran at once and none ended.
It now waits for 300 s. And the exports' precedence expired after 15 s, after which the clients took a third of that machine. It now begins again when an export gets its turn. Neither change was timed.

They do not make that machine faster. A first index cost it 2.1 CPU s instead of 0.7. From 33 to 98 s its clients' rounds took 57 of 130 CPU seconds, and the builds the rest.
With all indexes, its eleven exports would still take an estimated 19 s. Late builds at normal priority would have won an estimated 9 CPU s, and slowed the rounds at a tenth of the machines.
Declining rounds until the indexes are complete would suffice, but could cost an overloaded consortium its quorum. Neither was built.

## The shared file was taken back

Only the benchmark's banks shared a lock file, so no user would have got that gain. With it (5e86850), version 1 reached 99% of the banks after 94.5 s. Without it (6752bcf) that took 98.5 s,
on the same machines and data, in one run each. Round 3 came at 9.9 and 11.4 s. The sharing and the turns for builds and downloads were then removed. A bank still orders its own work.
A lock for all clients of one user would give the gain back, but a real bank has a machine to itself.

## What did not help, or was not built

| Idea | Result |
| --- | --- |
| A heap in huge pages for the export and the first index | A tenth to a quarter fewer page faults, and the same CPU time |
| A census that reads no masks | 100 to 75 ms, but undone: the tests of earlier releases' runs take their census from the masks. |
| Counting a chunk's distinct values before sorting them | No gain: hashing the values is the cost. |
| An export process that draws and encodes its rows during training | Not built. Those are about 15% of the export. The sample depends on the final source weights, and the cache must be verified again before the fit. |
| The leader pauses after a first version | Not built. It does not know how long the exports take, and clients that follow no run would wait in vain. |
| A bank leaves the run while it exports | Not built. It would split the selection groups, and lose its position in its rows. |
| Preparations in a thread of low priority, which needs no shared file | Not built. A descheduled thread may hold the interpreter lock, and its priority cannot be raised when an assignment arrives. |
| Forking the index builder from the export server | Not built. It would save 0.25 of about 1.8 CPU s, which no round waits for any more. |

## What stands in the way

- **An export takes 0.9 CPU s, and its profile is flat.** A third is the forward pass over 60,000 rows for the head, 18,000 for the calibration and 30,000 for the input limits, and 15% the Newton steps.
  Eleven of them on two vCPUs take over 6 s. Less needs fewer rows, which changes the quality.
- **A first index takes 0.6 CPU s.** Arrow's decoding of 24M values is 37%, and nothing else has 10%. It serves a large part of the first cycle, so it was not made smaller.
- **The complete index** takes 1 to 3.7 CPU s a bank, and an export needs it. On a machine at a third of the usual speed, the rounds leave too little time for eleven. One such machine has over 1% of the banks.
- **The first connection** waits 3.9 s for the budget's sake, and the servers need about as long.
- **One machine with 600 banks** spends about 1.6 CPU s a bank on its start, index, head and scores: a seventh of its 7,000 s, extrapolated from 40 banks. The earlier connection should save it about 3 s, and the other changes hardly affect it.
