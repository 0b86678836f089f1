# Fan-in: from the last upload to the served state

## Problem

The goal is 1 s at p99 with 1,000 uploads. At `baseline`, fetching the sums was the largest server stage. A leaf
copied its sum, its parent collected each child's whole answer in a growing `bytearray`, copied that into a new sum
and added it, and only then began to send. The tiers ran one after the other, and the leader got one sum from each
branch, so its ingress grew with the number of banks.

## Roofline

A dense sum is 21.6 MB. One end of a TLS connection needs at least 13 ms for it (AES-GCM and the kernel's copy), and
1 Gbit/s needs 170 ms. Adding it takes 2 ms. If the tiers overlap, the time is that of the widest one.

## Changes

One 8-vCPU machine, 24 banks, cohort 6, default algorithm, two leaves under one branch. Each entry is the p50 (worst)
ms of one run of 20 to 30 rounds. The first and the last row were run alternately.

| version | fetch the sums | whole round |
| --- | --- | --- |
| `baseline` | 177 (479), 232 (518), 193 (436) | 559 (1,383), 732 (1,551), 650 (1,361) |
| streamed chunks (7b3d8d0) | 111 (143), 110 (126) | 655 (1,313), 531 (1,188) |
| and only nonzero rows (d036b17) | 33 (134), 34 (42) | 428 (1,292), 498 (1,132) |
| and a reused heap (`server-memory.md`) | 29 (47), 33 (40), 29 (41) | 403 (736), 402 (774), 407 (638) |

**Streaming.** Each tier adds 256 KiB from every child and forwards it. A process holds one sum instead of two for each
child, and no thread is needed, because a chunk takes microseconds. The price is that a child can fail after its
parent has sent its headers. The parent then aborts the connection, and the leader treats that like a refusal. The
counts come first, and are checked after each child.

**Nonzero rows.** Once uploads were sparse, most of a cohort's sum was zeros. Finding the nonzero rows of 8 values is
one comparison and a 64-bit view of its flags. For a whole sum, encoding and adding take 2.1 + 2.1 ms at 3% nonzero
rows, 2.5 + 4.0 ms at 15% and 3.1 + 7.5 ms at 39%, against about 70 ms of TLS at both ends for the dense form. With
1,000 banks, 600 contributions and 1 Gbit/s links, the default algorithm's sums take 0.14 s.

**One root, three children a branch.** With streaming a tier costs almost nothing, so the tree got narrower and deeper,
and the leader always receives one sum. Two children would cut a third from the dense time, for seven branches instead
of four at 1,000 banks. I did not measure this change by itself.

**The hedge of blob transfers.** Followers outside the fastest majority got the state from the leader if the first had
not finished at 250 MB/s. On links of 120 MB/s that always happened, and two transfers then shared the leader's link.
The delay is now 1.5 times the previous store time. For `noop`'s 24 MB between machines the p50 went from 0.48 s to
0.24 s, but two later runs gave 0.28 and 0.51 s. The links differ by a factor of three and the leader differs between
runs, so this gain is plausible and not established. The first commit of the change did not initialize its attribute
and broke every coordinator for two minutes; I had committed before the tests ended.

## 1,000 dense uploads on separate machines

One run of 40 rounds each, on the same machines and tree. p50 (worst) in s.

| version | fetch the sums | merge | last upload to commit |
| --- | --- | --- | --- |
| `baseline` | 1.25 (1.65) | 0.13 (0.32) | 1.73 (2.16) |
| streamed | 0.52 (0.72) | 0.14 (0.32) | 1.24 (1.53) |
| final | 0.90 (1.40) | 0.03 (0.12) | 1.24 (1.80) |

0.52 s is exactly three sums at 1 Gbit/s. I did not find out why the final run's sums were slower. Dense frames add
one copy, 3 ms a sum; the links' variation is the likelier cause. The goal is missed, and on this network it cannot be
met with dense sums: they, the state and the view need 0.52 + 0.19 + 0.15 s on the wire alone.

On one 32-core machine the stages after the seal take 0.31 s, but 0.7 s pass between the last upload and the seal. The
same gap is 0.04 s where aggregators have their own cores, so I attribute it to queued decoding on a saturated machine.

## The queue before the seal

**First guess: the scheduler.** 1,000 banks at niceness 19 together weigh as much as 15 normal threads, and a server that wakes
up does not preempt them at once. The idle scheduling class has a fifth of that weight and always yields. With 250 `noop` banks
on 6 cores, one run of 12 timed rounds each, this looked like the whole answer:

| version | served, p50 / p99 | aggregators' loop delays over 50 ms (longest) |
| --- | --- | --- |
| niceness 19 | 0.70 / 0.94 | 67 (191 ms) |
| idle class | 0.33 / 0.41 | 4 (64 ms) |
| and woken polls continue one at a time | 0.35 / 0.38 | 0 |

The delays that the last row removes came right after a commit, when 125 handlers each wrote a notice in one iteration.

**At full size it was wrong.** With 1,000 banks on 32 cores, alternately, the loop delays fell from 164, 129 and 174 to 13, 3 and 6.
But the served p99 went from 1.63, 1.38 and 1.73 s to 1.59, 1.52 and 1.50 s. The small experiment had two leaves, not eight.

**Second guess: the spool file,** on a disk that 1,000 banks fsync. Timing each step showed 0.5 ms for it, and the same in memory.

**Third guess: memory bandwidth.** The banks finish together, so nearly all uploads arrive within 0.6 s. Each addition reads and
writes the whole 21.6 MB sum, and with eight leaves at it, took 7 to 9 ms of CPU time instead of 3. That is about 45 GB/s in all. The
kernel now adds up to eight payloads to a block while it is in the L1 cache. A batch is whatever is queued, so a lone upload waits
for nothing. Three processes at once, ms a payload:

| batch | 1 | 2 | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- | --- | --- |
| median of the three | 4.5 | 2.9 | 2.9 | 3.0 | 2.8 | 3.2 |

With 1,000 banks on 32 cores, alternately, this was at most a small part of the answer:

| version | served, p50 | served, p99 | loop delays (longest) |
| --- | --- | --- | --- |
| one at a time (fb41ef7) | 1.27, 1.09, 1.16 | 1.38, 1.30, 1.40 | 21, 17, 19 (78 ms) |
| batches (046be38) | 1.09, 1.11, 1.01 | 1.43, 1.51, 1.12 | 1, 5, 3 (57 ms) |

The median fell by about a tenth of a second, and p99 did not. The later commit also has the banks' smaller progress writes. I kept the
batches, for the lower CPU time. About 0.65 s still pass before the seal, and I have not timed its steps again.
Even at 3 ms each, a leaf's 125 additions take 0.38 s on one thread. The next thing to try is to split a batch's blocks among threads.

**Fourth guess: one thread, and this one was right.** A batch is now cut into ranges of blocks, which four threads add. The ranges are disjoint, so the
threads need neither a lock nor a sum of their own, and the result is the same bit for bit. The same commit adds a payload from memory, where it used to be
read back from the spool and validated again. 1,000 banks on 32 cores, alternately, 20 timed rounds a run:

| version | last upload to seal, p50 / p99 | served, p99 | loop delays (longest) |
| --- | --- | --- | --- |
| one thread (b37ab37) | 0.83 / 0.99, 0.33 / 0.94, 0.66 / 0.79 | 1.50, 1.38, 1.22 | 8, 4, 3 (120 ms) |
| four threads (794127e) | 0.34 / 0.38, 0.32 / 0.43, 0.33 / 0.36 | 0.92, 0.87, 0.78 | 6, 0, 2 (63 ms) |

What is left is near this machine's limit. If all uploads arrive at once, 1,000 additions of 7 ms on 32 vCPUs take 0.22 s.

**The last loop delays** all came 0.7 to 0.9 s before a commit, during the burst, when a leaf decrypts a chunk of many uploads in one iteration. Uploads now take
turns in the queue that already ordered downloads (`fan-out.md`), and wait for one before their `100 Continue`. So a backlog stays at the banks.

| version | served, p99 | whole round, p50 | loop delays (longest) |
| --- | --- | --- | --- |
| all uploads at once (42b12b0) | 0.85, 0.89, 0.87 | 3.78, 3.89, 3.89 | 2, 2, 4 (58 ms) |
| in turns (a64eb88) | 0.88, 0.90, 0.82 | 3.84, 3.79, 3.64 | 0, 0, 0 |

With 100 clients, the two changes took the mean round from 1.04, 0.99 and 1.04 s (7162e1c) to 0.86, 0.87 and 0.90 s, and with uncompressed uploads, which
the second validation had slowed, from 4.9, 5.1 and 4.9 s to 4.1, 3.9 and 4.4 s.

Holding uploads back could shorten *served* without helping anybody, because the last one arrives later. The whole round shows that it costs nothing. I also considered a
selector that reports only a few ready sockets an iteration, and did not build it: the leader's link would have waited behind the uploads all the same.

## Separate machines again

Other machines, with faster links: three sums reached a branch in 0.35 s. 1,000 banks on 12 machines, 40 rounds, in this order,
all before the batches.

| version | uploads | served, p50 / p99 | loop delays (longest) |
| --- | --- | --- | --- |
| polls one at a time | dense | 0.70 / 0.94 | 0 |
| the same, two children a branch | dense | 0.81 / 1.07 | 4 (84 ms) |
| polls one at a time | default | 0.79 / 1.04 | 3 (53 ms) |
| polls all at once | dense | 0.75 / 1.12 | 3 (89 ms) |
| polls one at a time | dense | 0.66 / 0.85 | 2 (72 ms) |
| and sums allocated in a thread | dense | 0.73 / 1.00 | 0 |
| the same | default | 0.60 / 0.90 | 0 |
| the same | dense | 0.68 / 0.93 | 1 (53 ms) |

Most of the gain over the 2.1 s above is the network's: the old polls gave 1.12 s here. Two children a branch did not shorten the
sums (0.37 s against 0.35), contrary to my estimate, and added a tier to the view's way down. Seven of the twelve delays before the last change
were in branches in round 5. I attribute them to zeroing a sum on pages that the heap had never touched; none recurred after that moved to a thread.

**The adding threads on small machines.** Four threads on a leaf of 4 vCPUs leave no core for the event loop and the network's tunnel. Another set of machines,
1,000 dense uploads, in this order and not alternately:

| threads | served, p50 / p99 | last upload to seal, p50 | loop delays (longest) |
| --- | --- | --- | --- |
| 4 (793fb75) | 0.87 / 1.17, 0.75 / 1.12, 0.75 / 0.97 | 0.01 to 0.02 | 9, 9, 10 (76 ms) |
| 2 (fbdf64a) | 0.77 / 0.97, 0.74 / 0.98, 0.80 / 1.04 | 0.03 to 0.09 | 3, 4, 3 (66 ms) |
| 1 | 0.82 / 1.06 | 0.10 | 1 (54 ms) |

An aggregator now gives its additions half of its cores, and at most four. The sums' 0.35 s on the wire are the largest part of what is left.

## After the three-round-trip path

100 dense `noop` uploads on 4 shared vCPUs, alternately with 8a9433c. From the last upload to the commit took 0.259 and 0.245 s at the median in two runs, against 0.241 s. The first
seven rounds took 3 to 10 s instead of 2 s, because every bank's column check spent 0.12 s a column in `np.isin`; that is fixed. Later rounds took 1.4 to 2.2 s, against medians of 1.8 to 2.0 s.
It was not repeated with 1,000 uploads.

## Tried or considered, and dropped

- **Faster TLS in asyncio.** Receiving and adding 21.6 MB took 40 and 44 ms. Reading whole records straight from the
  `ssl` object gave 41 and 40 ms, and a larger `mmap` threshold 42 and 37 ms. That is noise. The cipher and the kernel
  are over half of the time, and the rest needs another TLS stack.
- **Fetching the view before its commit.** It would save about 0.1 s, but caches would then hold uncommitted states.
- **16-bit totals on the wire.** A term is about 1,900 units, so even small sums overflow 16 bits. It would cost precision.
- **Forwarding payloads instead of sums** for small cohorts. The leader's work would grow with the cohort, and it would
  see each bank's update.
- **Sending a leaf's sum without copying it.** It saves 4 ms, and late uploads would have to wait for the reader.
