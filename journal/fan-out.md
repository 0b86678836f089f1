# Fan-out: serving one view to many banks

## Problem

After a commit, up to 125 banks ask one leaf for the same 2.6 MB. Each handler wrote 256 KiB and yielded, so one
iteration of the event loop encrypted a chunk for every bank: 125 x 0.4 ms = 50 ms, the whole allowance for a blocked
loop. The transfers also all ended last, so training, uploads and decoding could not overlap with them.

## Options

| option | verdict |
| --- | --- |
| Smaller chunks | Shortens an iteration in proportion, costs more calls, and all transfers still end last. |
| A semaphore around whole transfers | A few banks on slow links would hold it, and stall all others. |
| One chunk an iteration, to the oldest transfer that can write | Chosen (`transport/transfer_queue.py`). A transfer whose socket is full is not in the queue. |

## Measured

1,000 `noop` banks on separate machines, 40 rounds, delays of an aggregator's loop over 50 ms:

| version | delays | longest |
| --- | --- | --- |
| `baseline` | 391 | 196 ms |
| with the queue and streamed sums, two runs | 9 and 37 | 74 and 112 ms |

This is not the queue's gain by itself, which I did not measure: streamed sums changed too, and `baseline`'s `noop` had
an all-zero embedding, which made its views smaller. In the first of the two runs, the banks of one machine had
their views between 0.16 and 1.26 s after the commit, with the median at 0.62 s, so the transfers do end one after
another. The remaining delays are unexplained; bursts of uploads, which have no such queue, are my guess.

The leaf's link is the bound: 125 views are 325 MB, 2.6 s at 1 Gbit/s, and the measured stage takes 2.4 to 2.8 s. With
the default cohort of 30 a leaf serves about six banks. `download-compression.md` has the sizes.

## The bank's side

Timeline of a bank on an idle 8-vCPU machine, in ms after the previous commit: assignment 24, view 50, payload 119,
payload durable 139, upload answered 156. The bank used to cache each view on disk, for anchors. They were dropped,
and so was the cache. It still rewrites its 2 MB private state with each of its three progress records a round.
Separate files would save an estimated 15 ms of a 380 ms round, for more states to recover from; I left that.

## Mistakes in measuring

- The first comparison with Flower gave 0.56 to 0.60 s a round, 17 to 21 times faster. `noop` then had an all-zero
  embedding, which views omit and decoding skips. With random values it is 0.80 to 0.85 s, 11.5 to 14 times.
- The audit of a third slow-link run (p50 1.51 s) reported a violation. I had reused one run's certificates and
  addresses, and two banks started while the previous run's servers were still up. They were told that run's last
  round, whose state digest is in its log. The audit was right, and the run is not in the documentation.
- In the first run on separate machines the servers ended before 1,000 banks had downloaded the 21 MB final model, and
  the banks retried forever. The benchmark now ends the banks with the last round.
