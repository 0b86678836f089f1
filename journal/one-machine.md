# The main job and no-op rounds on one machine

## The job of 600 small banks

[The figures](../docs/performance.md#on-one-machine) miss the goal of 60 s, and a8480b03 takes 1.39 times as long as bf1bf5d. Medians of the three runs, in seconds:

| | bf1bf5d | a8480b03 |
| --- | --- | --- |
| Checking and indexing, until the nodes start | 37 | 27 |
| A training round, about | 0.8 | 1.6 |
| After the last round | 23 | 33 |
| CPU time | 4,142 | 6,927 |

The cores are the limit: 6,927 CPU seconds are 216 s of 32 cores. The probable cause is [the large network](large-consortia.md); I did not profile this run. The new code gains 0.006 of AP here.
[Preparing rows between rounds](bank-critical-path.md) cannot help on cores that are never idle. I did not measure when the new run passes bf1bf5d's final AP.

Earlier, with the same commands, three times each and alternately. Both commits predate the large network:

| | without masking and trees (`b0f817b`) | with them (`895df41`) |
| --- | --- | --- |
| Seconds | 238, 209, 183 | 383, 334, 325 |
| Rounds | 155 | 258 |
| Mean AP | 0.348, 0.350, 0.348 | 0.345, 0.346, 0.345 |
| Busiest bank, MB | 1.3 | 5.5, 5.3, 6.3 |

## Figures of earlier code

These were not repeated for release 0.2.0.

**Fan-in.** 1,000 banks upload 5.4M dense values each, on one idle machine with 32 AMD EPYC vCPUs. The versions ran alternately.

| | 8a9433c | later |
| --- | --- | --- |
| Whole round, p50, s | 3.82, 3.47, 3.39 | **4.96, 4.35, 4.40** |
| Last upload to commit, p99, s | 0.77, 0.69, 0.73 | 0.52, 0.43, 0.42 |
| Last upload to the view at every aggregator, p99, s | 0.84, 0.75, 0.79 | **1.69, 1.39, 0.97** |
| Largest coordinator, MB | 282, 302, 284 | **417, 421, 474** |
| All processes, GB | 81, 59, 59 | **86, 88, 85** |

**Flower,** with 100 no-op clients:

| system | mean round in each run, s | all servers, GB |
| --- | --- | --- |
| Flower | 9.36, 8.87, 9.26 | 24.5 to 24.8 |
| Fallowmere | 0.80, 0.81, 0.83 | 1.7 |
| Fallowmere, uncompressed | 3.30, 3.48, 3.46 | 2.5 to 2.7 |

**Soak,** on 8 vCPUs: 2,000 rounds, 12 banks, cohort 4. No leader changed and no aggregator was suspended. Descriptors stayed constant. A coordinator's disk grew by 1.3 MB a round.

| largest process, resident MB, in rounds | 4-402 | 802-1200 | 1600-1999 |
| --- | --- | --- | --- |
| coordinator | 170 | 184 | 186 |
| aggregator | 97 | 97 | 100 |
| bank | 145 | 160 | 171 |
| etcd | 52 | 64 | 75 |

## Masked rounds against Flower, and the smaller network's scoring

With `--masked --clients 50`, Flower runs SecAgg+ with 7 shares against the default algorithm's masked rounds. Flower's clients do no training, and pipes replace its
deployment runtime, so its times are a lower bound. Fallowmere's banks train, over mutual TLS and with three replicas. These figures are of an earlier commit of release 0.2.0.

| system | values in an upload | mean round in each run, s | all servers, GB |
| --- | --- | --- | --- |
| Fallowmere | 109,933 | 0.44, 0.49, 0.46 | 1.2 |
| SecAgg+, as many values | 109,933 | 1.16, 1.21, 1.22 | 0.16 |
| SecAgg+, the whole model | 5,400,000 | 40.8, 37.9, 38.7 | 3.3 to 3.6 |

Consortia of under 200 banks have a smaller network. On an idle machine, before the trees' kernels were ported from numba, it scored 3.4M to 3.6M rows a second on 81M rows of 17 columns, and 1.8M to 1.9M with 182 trees.

## The speed work did not slow this job

`915eace` and `16a64fb`, alternately on 32 idle AMD EPYC cores, with 240 banks of the same generator settings: 233, 211 and 220 s against 193, 188 and 189 s. The mean AP was 0.210 for both.
