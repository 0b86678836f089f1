# The measurements of release 8a9433c

The commands are those of that commit. It used a weaker definition of a useful model.

Every run here has mutual TLS, three replicas and, unless it says otherwise, the `full` model. Each command
ends with the audit, which held in every run listed. Times are in seconds and leave out the first three rounds.
With 20 to 40 rounds, p99 is close to the worst round.

| hardware | description |
| --- | --- |
| 32 cores | An otherwise idle virtual machine: 32 AMD EPYC vCPUs, 125 GB, one disk. All processes share it. |
| 8 cores | The same with 8 vCPUs and 32 GB |
| separate machines | One 4-vCPU machine for each server, and the banks on 12 to 20 machines of 8 vCPUs. The network is tunnelled, and varies between sets of machines: *slower links* carry 46 to 146 MB/s depending on the pair, and *fast links* about 190 MB/s into a branch. Clocks agree within tens of ms. |

| goal | result |
| --- | --- |
| [Main job](#main-job) in 2 hours, with 2M to 80M rows a bank | Met with private heads: 0.026 hours. **A global head with the defaults was not useful within 600 rounds** (0.14 hours); no longer run was made. |
| 3x faster than `baseline` | Met with [small banks](#small-banks-against-baseline): 5 to 8x. Not measured at the real size. |
| [Fan-in](#fan-in) of 1,000 uploads: 1 s at p99 | Met on 32 cores (0.82 to 0.90 s). On separate machines, met in two runs of three with fast links (0.97 to 1.04 s) and missed with slower ones (2.1 s). |
| No server over 1 GB; leader independent of the number of banks | Met: at most 0.58 GB; the leader receives one sum |
| No event loop blocked for over 50 ms | Met on 32 cores. Missed on aggregators of 4 vCPUs, where 1,000 dense uploads cause 3 or 4 delays a run, of at most 66 ms. |
| [10x Flower's rounds per second](#against-flower) on a tenth of its memory | Met with 100 clients (11.4x or more, 1/17); missed with 25 on 8 cores |
| [1,000 small clients](#scale) in 32 GB | Met: 21.7 GB |
| [Soak](#soak) of 2,000 rounds | Flat, apart from the commit records and capped logs. etcd's memory takes about 4,000 rounds to level off, at 80 MB. |

Other pages have the [codec's speed and download sizes](../docs/codec.md), the
[client's arithmetic](../docs/algorithm.md#client-arithmetic), a [bank with 80M rows](../docs/indexing.md#cost),
[replication](leadership.md) and [failover](fault-injection.md).

## Main job

600 banks with 2M to 80M rows (6.2 billion in all) and 2,000 trusted rows each, typical data, seed 0, and the real limit of
40 MB an hour. Each of the six servers (`leaf_count = 2`) has a machine of 8 vCPUs, and the banks share 18 more. Time counts from the
launch and includes indexing the tables, which were dropped from the page cache, but not compiling.

| setting | useful in round | wall seconds | busiest bank's MB | hours | mean AP at the end |
| --- | --- | --- | --- | --- | --- |
| `head = "local"`, three runs | 80, 80, 80 | 95, 95, 93 | 0.23, 0.19, 0.19 | **0.026, 0.026, 0.026** | 0.265, 0.269, 0.266 (round 140) |
| Global head, one run | Not within 600 | 494 for those | 1.20 | | 0.252, still rising |

Wall time sets the hours. **With banks this large, use private heads.** If one head is required, try `cohort_size = 120`: on older code that reached 0.259 in round 250, but then fell, and
never beat FedAdam with private heads. The rows are from commit `0180c9c`, and every 10th and 50th round was scored. [The journal](../journal/main-job.md#banks-of-real-size) has all runs.

A model is useful at a mean AP of 0.257 on every fifth bank, 80% of the way from alone to pooled, if it also beats the best
baseline at equal bytes. The gap is small, because a large bank learns its own patterns well, and runs differ by about 0.003.

| reference, at its best stopping point on the test rows | mean AP |
| --- | --- |
| Each bank alone on its full noisy table, up to 20,480 steps | 0.246 |
| Pooled clean labels, up to 320,000 steps | 0.260 |
| FedAdam, then fine-tuning: 145 / 975 rounds | 0.229 / 0.244 |
| FedAdam / trusted rows only, up to the bytes of 160 rounds | 0.222 / 0.191 |
| FedAdam with private heads: 160 / 320 rounds | 0.253 / 0.260 |

All but the first were trained in one process, on a sample of at most 40,000 frauds and 160,000 legitimate rows of each bank. The
first two were tuned for this size on seed 100; the baselines have the options that were tuned for small banks at commit `fbdf64a`.

Rounds start once a quorum has indexed, and round 10 is committed after 34 to 35 s. A round takes
0.74 to 0.79 s at the median, of which the banks take 0.39 and storing the state 0.24. On older code, a bank peaked at 256 MB and a server at 573 MB.

| difference from a real consortium | effect |
| --- | --- |
| A machine for each bank | Faster at the start: here about 33 banks index at once on 8 vCPUs |
| Real links | Slower: a round takes 1.6 to 2.2 s over [50 Mbit/s links](#slow-links). As an extrapolation, 80 such rounds are 0.05 hours. |
| Real data | Not measured |

To repeat it, put `model = "full"` and the head under `[training]` in `settings.toml`, with `window_seconds = 3600` under `[budget]`
and `checkpoint_interval = 10` under `[retention]`. A bank machine needs 20 GB of disk, and the last step 25 GB and 20 minutes.

    python -m benchmarks.real_size.data DATA_DIR --share INDEX 18                  # each bank machine
    python -m benchmarks.real_size.alone DATA_DIR                                  # each bank machine
    python -m benchmarks.performance.plan RUN_DIR --banks 600 --config settings.toml HOST...   # then copy it to all
    python -m benchmarks.performance.host RUN_DIR --server HOST                    # each server
    python -m benchmarks.performance.host RUN_DIR --data DATA_DIR                  # each bank machine
    python -m benchmarks.real_size.hours RUN_DIR     # with all RUN_DIRs and all extracts/ directories copied together

### Small banks, against `baseline`

    python -m benchmarks.cluster.hours --model full --budget-window 3600 --rounds 44 --interval 2

600 banks of 5,000 to 200,000 rows, as processes on 32 cores, with a global head, the real limit, typical data and seed 0. A model is
useful at a mean AP of 0.201 (80% of the way from 0.090 alone to 0.229 pooled), if it also beats the best single-level baseline at equal
bytes, which decides here. Every second round is scored. `baseline` has its [known bug fixed](../journal/baseline.md), and ran on
another day; its hours are set by bytes and so do not depend on the machine.

| version | best baseline's AP | useful in round | wall seconds | busiest bank's MB | hours |
| --- | --- | --- | --- | --- | --- |
| current, three runs | 0.215, 0.208, 0.208 | 30, 20, 20 | 26.2, 16.3, 16.6 | 0.082, 0.045, 0.045 | **0.0073, 0.0045, 0.0046**, set by wall time |
| tag `baseline` | | 32, 32, 34 | 44.6, 31.7, 32.4 | 1.442 | 0.0361 in each run |

That is 5 to 8 times faster than `baseline`, mostly because of smaller uploads. `baseline` had a lower bar, from older options of fine-tuning. The model is level with the bar in rounds 20 to 30,
and stays above it from round 32, at 25 to 28 s.
Round 2 is committed after 6.5 s, and a later round takes 0.65 s: 0.38 for the banks, 0.05 to fetch the sums, 0.06 to merge, 0.11 to store and 0.02 to commit. The model goes on improving, to 0.223 in round 44.
[methods.md](../docs/methods.md) has the small model's hours.

## Roofline

`python -m benchmarks.performance.roofline`, one of the 32 cores, median ms for 45 MB:

| add in place | copy | BLAKE3 | AES-256-GCM | loopback TCP | durable write | durable write of 100 bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 4.4 | 8.9 | 14 | 15 | 24 | 36 | 1.5 |

One end of a TLS connection therefore costs at least 0.6 ms a MB (the cipher and half of the TCP time); with
asyncio it is about 1.7. The measured column is the soak below, in which each active process has a core.

| stage | work on the critical path | bound, ms | measured p50, ms |
| --- | --- | --- | --- |
| grant, download, train, upload | An etcd write, a 2.6 MB view, 47 ms of arithmetic and coding, three durable writes of 6 MB in all, a 37 kB upload | 65 | 162 |
| fetch the sums | One pass over 21.6 MB in each of three pipelined tiers, and 2 MB or more of TLS from each child | 10 | 34 |
| merge | About ten passes over 21 MB, and encoding the view | 30 | 60 |
| store on a majority | Hash 48 MB, then send and write it at once | 55 | 109 |
| commit | An etcd write, and a watermark on a majority | 5 | 12 |
| whole round | | 165 | 380 |

Between machines the network binds instead. At 1 Gbit/s the state takes 0.38 s to reach a follower, a branch
needs 0.52 s for three dense sums, and a leaf 2.6 s to send 125 views.

## Fan-in

`noop` banks upload all 5.4M values at 1 bit, and every round waits for all of them. That is the worst case:
the default algorithm's uploads and sums are sparse. *Served* is the time from the arrival of the last upload
until every aggregator has the committed view.

    python -m benchmarks.cluster.round_time --banks 1000 --cohort-size 1000 --quorum 1000 --model full --algorithm noop

Each row is one run.

| hardware | uploads | served, p50 / p99 | whole round, p50 / p99 / worst | leader's ingress a round | largest coordinator, aggregator | loop delays over 50 ms (longest) |
| --- | --- | --- | --- | --- | --- | --- |
| 32 cores | 1,000 | 0.76 / 0.88 | 3.84 / 4.17 / 4.19 | | 303, 386 MB | 0 |
| 32 cores | 1,000 | 0.80 / 0.90 | 3.79 / 4.19 / 4.19 | | 337, 386 MB | 0 |
| 32 cores | 1,000 | 0.49 / 0.82 | 3.64 / 3.95 / 3.98 | | 282, 395 MB | 0 |
| fast links | 1,000 | 0.77 / 0.97 | 2.15 / 2.46 / 2.49 | 24 MB | 354, 548 MB | 3 (64 ms) |
| fast links | 1,000 | 0.74 / 0.98 | 2.16 / 2.39 / 2.40 | 24 MB | 334, 543 MB | 4 (58 ms) |
| fast links | 1,000 | 0.80 / 1.04 | 2.36 / 3.02 / 3.04 | 25 MB | 396, 524 MB | 3 (66 ms) |
| fast links | 1,000 of the default algorithm | 0.60 / 0.90 | 2.48 / 2.77 / 2.81 | 9 MB | 427, 359 MB | 0 |
| slower links | 100 | 1.01 / 1.36 | 1.86 / 2.21 / 2.31 | 22 MB | 332, 287 MB | 1 (51 ms) |
| slower links | 300 | 0.92 / 1.18 | 2.64 / 2.99 / 3.01 | 24 MB | 355, 460 MB | 1 (61 ms) |
| slower links | 1,000 | 1.43 / 2.10 | 4.00 / 5.81 / 5.90 | 29 MB | 333, 495 MB | 37 (112 ms) |

The row of the default algorithm is from commit `fb41ef7`. The rows for slower links, the next section and the
soak's table are from `49cfb6e` or earlier, whose aggregators had more loop delays.

On 32 cores, the stages from the seal to the commit take 0.35 s. Up to 0.44 s pass before the seal: the banks share
the cores and finish together, and adding 1,000 uploads then takes at least 0.22 s on all cores. On separate machines
that wait is under 0.1 s at the median, and the transfers take the time: on fast links, 0.36 s for the sums and 0.15 s for the state. The
leader's ingress is one 21.6 MB sum plus the aggregators' reports, which grow by 3 to 7 kB a round for each bank.

## Slow links

40 banks on a 1-vCPU machine each, capped at 50 Mbit/s with 80 ms round trips (and 60 kB packets, which
shorten TCP's slow start). Their local steps take 1 to 4 times their normal time. Default algorithm, cohort 30.
The view alone takes 0.42 s on such a link.

| run | whole round, p50 / p99 / worst | grant, download, train, upload, p50 | served, p99 |
| --- | --- | --- | --- |
| 1 | 1.57 / 2.10 / 2.29 | 1.19 | 0.77 |
| 2, whose leader had a 50 MB/s link | 2.19 / 3.10 / 3.13 | 1.12 | 1.51 |

## Against Flower

    python -m venv /tmp/flower && /tmp/flower/bin/pip install flwr
    python -m benchmarks.performance.flower /tmp/flower/bin/python --clients 100

Flower 1.47.0 runs FedAvg on its gRPC runtime, without TLS or durable state. In both systems the clients return
5.4M parameters unchanged, and every round waits for all. The systems run alternately, three times. Memory is
peak RSS; ours is the sum over nine processes (three coordinators, etcd members and aggregators), so it counts
shared libraries several times.

| hardware, clients | system | mean round in each run | worst round | server memory, GB |
| --- | --- | --- | --- | --- |
| 32 cores, 100 | Flower | 10.11, 9.87, 10.52 | 11.23 | 24.3 to 25.0 |
| | Fallowmere | 0.86, 0.87, 0.90 | 1.00 | 1.34 to 1.43 |
| | Fallowmere, uncompressed | 4.14, 3.93, 4.39 | 4.47 | 1.77 to 1.80 |
| 8 cores, 25 (`49cfb6e`) | Flower | 4.93, 4.79, 5.19 | 8.56 | 6.7 to 7.0 |
| | Fallowmere | 0.55, 0.54, 0.55 | 0.63 | 1.34 to 1.43 |
| | Fallowmere, uncompressed | 2.12, 2.08, 2.25 | 2.82 | 1.81 to 1.90 |

With 100 clients that is 11.4 to 11.8 times the rounds per second on 1/17 of the memory. Most of the speed comes
from compression: without it the factor is 2.4 to 2.5. With 25 clients on 8 cores it is 9 times, on a fifth of the memory.

## Scale

**One machine.** `python -m benchmarks.cluster.round_time --banks 1000 --rounds 100` trains the small model with
1,000 processes in 21.6 to 21.7 GB (the highest sampled sum of PSS) on 32 cores. In the worst of three runs for each figure, a round takes 0.20 / 0.36 / 0.41 s.
600 full-size banks take 48 GB.

**Separate machines, with churn** (`793fb75`). The default algorithm for 25 rounds, with all banks in the cohort and a quorum of 60%.
In each round, 30% of the banks are killed in the middle of their upload. In rounds 10 and 17, a leaf aggregator is killed once a
quarter of the quorum has uploaded, and the leader once half has. Both return after 10 s. Each row is one run, and no attempt was aborted.

| a killed bank restarts | banks | whole round, p50 / p99 / worst | rounds 10 and 17 | largest server, bank |
| --- | --- | --- | --- | --- |
| when the next round begins | 100 | 2.6 / 5.5 / 5.8 | 5.8, 2.6 | 455, 231 MB |
| | 300 | 3.1 / 6.7 / 7.1 | 3.2, 7.1 | 501, 232 MB |
| | 1,000 | 4.5 / 7.6 / 7.7 | 7.6, 5.9 | 493, 280 MB |
| after 1 to 20 s | 100 | 5.9 / 8.7 / 8.7 | 6.7, 4.7 | 538, 230 MB |
| | 300 | 6.2 / 8.2 / 8.3 | 8.3, 5.3 | 430, 233 MB |
| | 1,000 | 6.3 / 7.9 / 8.0 | 6.7, 7.1 | 451, 248 MB |

In the first three rows the quorum stays reachable, and ten times the banks take 1.7 times as long. The banks always share 12 machines,
so that includes their contention. In the last three, too few banks are up at one time, and the rounds wait for them to return.

To repeat a run on your machines, provision it, copy `RUN_DIR` to each, and afterwards copy their results together:

    python -m benchmarks.performance.plan RUN_DIR --banks 1000 --config settings.toml HOST...
    python -m benchmarks.performance.host RUN_DIR --server HOST --crash-round 10 --crash-round 17   # each server
    python -m benchmarks.performance.host RUN_DIR --banks INDEX 12 --dropout 0.3 [--rejoin-next-round]   # or --slowdown 4
    python -m benchmarks.performance.report RUN_DIR

## Soak

`python -m benchmarks.performance.soak` on 8 cores: 2,000 rounds of the default algorithm, 12 banks, cohort 4, and
a 5 s budget window. A round takes 0.38 / 0.47 / 0.74 s. Medians for the largest process of each role:

| rounds | 4-402 | 403-801 | 802-1200 | 1201-1599 | 1600-1999 |
| --- | --- | --- | --- | --- | --- |
| coordinator, resident MB | 384 | 429 | 429 | 430 | 430 |
| aggregator, resident MB | 218 | 218 | 218 | 219 | 219 |
| bank, resident MB | 218 | 219 | 219 | 220 | 220 |
| etcd, resident MB | 53 | 57 | 60 | 63 | 65 |
| etcd on disk, MB | 129 | 129 | 130 | 130 | 130 |
| blobs on disk, MB | 424 | 429 | 421 | 419 | 418 |
| commit records, MB | 0.3 | 1.0 | 1.7 | 2.4 | 3.1 |
| descriptors of coordinator, aggregator, bank, etcd | 29, 23, 10, 28 | the same | the same | the same | 28, 23, 10, 28 |

etcd's memory levels off later. With `--rounds 10000 --model small`, its medians over each 2,000 rounds were 61, 76, 79, 80 and 80 MB,
and a coordinator's 140, 149, 156, 159 and 160 MB. Event logs grow by 0.8 kB a round, and rotate at 128 MB in all.
