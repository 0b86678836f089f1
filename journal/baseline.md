# The baseline

The baseline is commit 199d452f3ea4d37fc38f4338a95940603010de47. It is the first commit on which all of the checks below
were run and passed; the rest of the test suite was not run on it. Later versions are measured against it.

It is not a slow first draft. The codec had been vectorized three commits earlier (7fc3d21 is the last commit with the
simple one), and the default algorithm already had variance reduction across rounds. A speed-up over `baseline`
therefore excludes those gains.

**It has a bug that makes it learn more slowly.** a4d8809 stopped passing the encoder's shapes to the algorithm, which turned
off the spectral server step. We found that minutes later; fb13071 is the fix. On 600 banks the baseline's algorithm
closes only 62% of the gap in 60 rounds. A comparison of quality or of hours must apply fb13071 to the baseline first, or it
measures this bug.

All figures are single runs on a 32-vCPU machine that other jobs were using, with the 5 s budget window. Equal runs
differed by up to 2x in wall time; bytes and quality hardly depend on the load.

**The FedAdam figures below understate FedAdam.** They came from an embedding step that was tuned on 600 banks and is far too large for
so few. With a suitable step it reaches about 0.13 on the demo's data (`baselines.md`, "Small consortia").

## Demo
Installed into a new virtual environment and run outside the checkout, on 2 cores, with no compiled kernel and no etcd in
the cache. The audit passed in both.

| installed from | seconds | mean AP | FedAdam on the noisy labels |
| --- | --- | --- | --- |
| a wheel | 82 | 0.119 | 0.038 |
| a local git URL | 69 | 0.117 | 0.038 |

## 60 banks
`fallowmere generate data --banks 60`, then `fallowmere simulate data --output run --rounds 40 --algorithm A --head H`,
on 3 cores.

| algorithm | head | mean AP | p10 AP | recall at 1% FPR | budget hours | wall seconds |
| --- | --- | --- | --- | --- | --- | --- |
| default | global | 0.161 | 0.069 | 0.292 | 0.61 | 101 |
| default | local | 0.156 | 0.056 | 0.285 | 0.54 | 80 |
| fedadam | global | 0.068 | 0.023 | 0.145 | 0.47 | 48 |
| fedadam | local | 0.067 | 0.009 | 0.128 | 0.46 | 81 |

## Round time
`python -m benchmarks.cluster.round_time --banks 60 --model M` on 5 cores, with a cohort of 30; median seconds.

| stage | small | full |
| --- | --- | --- |
| grant, download, train, upload | 0.588 | 2.179 |
| fetch the sums | 0.020 | 0.428 |
| merge | 0.007 | 0.299 |
| store on a majority | 0.030 | 0.274 |
| commit | 0.022 | 0.042 |
| whole round (worst) | 0.665 (0.845) | 3.181 (4.060) |

## Other checks
- 600 client processes with the small model, on 2 cores: 10 rounds in 153 s, of which 43 s index the data and 63 s score and
  summarize. A round takes 2 s.
- `python -m benchmarks.cluster.failover --banks 16 --trials 7` on 2 cores: after kill -9 of the leader in each of the seven
  phases, the next commit took at worst 0.87 s longer than a normal round of 0.83 s.
- The tests against PyTorch autograd and against the closed-form hypergradient pass.
