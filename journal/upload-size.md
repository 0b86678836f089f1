# Fewer bytes to a useful model

## Problem

With the small model at 600 banks, a useful model took 8 s of wall time, but 0.034 to 0.062 hours of the busiest bank's budget. That bank had sent
the 23 kB of round 1's histograms, and at most one 20 kB upload besides. Nobody had looked at what those bytes were.

| Bytes | Small, before | Small, now | Full, before | Full, now | What they were |
| --- | --- | --- | --- | --- | --- |
| Dense layers | 5,404 | 5,404 | 29,336 | 29,336 | 3 bits a value |
| Embedding | 8,320 | 1,196 | 10,136 | 3,576 | 2,200 to 2,500 nonzero rows, of which about 300 have the norm |
| Weight model | 3,476 | 396 | 12,740 | 1,564 | 89% zeros: rows of sources that do not exist |
| Head, auxiliary vector | 2,320 | 784 | 1,744 | 1,744 | 78% zeros: rows of segments that do not exist |
| Statistics, header | 446 | 446 | 446 | 446 | |
| Upload | 19,966 | 8,226 | 54,402 | 36,666 | |
| Histograms | 23,332 | 3,182 | 23,332 | 3,182 | Mostly empty bins |

On a real cluster of 600 processes, a bank's meter also counted 1,675 bytes for its handshake and first poll, and 787 for each contribution: 159 to ask for the
view, 366 of headers and TLS records around the upload, and 262 for the next poll. That was a tenth of the bytes to a useful model and is now a quarter, so
the simulator's hours now include it. Leaving it out would favour many tiny uploads.

Figures below are mean average precision (AP) x 1,000, on every third bank of the tuning seed, with the default of commit `7162e1c`. Unless stated they are means over the four
regimes, one run each. Differences under 1.5 are noise.

## Each change by itself

| Cohort of 30 | Upload, bytes | Round 10 | 20 | 40 |
| --- | --- | --- | --- | --- |
| Before | 19,966 | 96.4 | 113.3 | 126.5 |
| **Weight model, head and auxiliary vector sparse**; all rows below have this | 15,734 | 96.1 | 112.6 | 126.2 |
| Those three at 1 bit instead of 3 | 14,966 | 96.5 | 113.0 | 126.1 |
| Embedding sampled to 1,024 rows | 10,538 | 96.2 | 112.8 | 126.4 |
| **512 rows** | 8,994 | 96.5 | 113.0 | 125.9 |
| **256 rows** | 8,222 | 96.1 | 112.6 | 127.4 |
| 128 rows | 7,838 | 96.5 | 113.3 | 125.4 |
| Dense layers at 2 bits | 13,942 | 95.1 | 111.5 | 125.7 |
| Dense layers at 1 bit | 12,150 | 93.5 | 109.9 | 121.3 |

I expected the embedding to need its rare rows, at least on other data. So I repeated the sweep on six sets of 4 to 40 banks from two unrelated generators, five
of them with informative rare categories, two seeds each. At round 60 the mean was 232.2 before, and 231.0, 232.3, 229.8, 231.7 and 231.9 with 2,048, 1,024, 512, 256 and 128
rows. Sampling by norm keeps the rows of frauds, whose gradients are large, and drops those of single legitimate rows.

**The capacity follows the norms, not a constant.** A fixed 256 rows would suit this model only. Sampling k rows adds a variance of at most `sum(r)^2 / k`, so a bank
can tell how many it needs. I set the bound to half the squared norm, about what 1-bit quantization adds; the actual variance was near a tenth. That gives 256 to 384 rows
here and 650 to 1,350 on a set with three wide categorical columns, and never touches a segment whose rows are about equal. A bound of 1 would save
another 5% of the bytes. Two guards keep dense layers out of it, because the server's spectral step amplifies their small rows.

**The first round counts.** The busiest bank is whichever got the largest layout. So every segment but the encoder now starts sparse, and the full model's embedding
starts with 1,024 rows instead of 9,728.

**Histograms.** Only nonempty bins are sent, as exact float32, because the variance within a bin needs the precision. A normal column around zero fills about 17 bins, and the
columns share 14 each; beyond that, bins are sampled by mass. The source has its own 64 buckets, so that a segment with hundreds of values cannot displace a rare source. I
stopped at 3 kB: round 1 takes the place of an upload in its banks' rotation, so anything below the size of an upload is free.

My first version sampled bins by their absolute mass. With 60 signed columns that each fill over 30 bins, and 2 to 4 banks, it starved the columns that are 95% to 99% null: their scaled
deviation was up to 7 instead of 1. Bins now count relative to their own column, which gives 0.8 to 1.2. Generated banks fill at most 94 of the 192 bins. With 150 to 300 segments
and 2 to 4 banks, sampling puts at most 8% of the rows into another segment's row of the full head, against none with exact histograms; in the small head it adds 3 points at most.

**Sparse rows keep 2 bits.** One bit saved another 790 bytes and changed nothing at 600 banks (147.0 against 146.4 at round 100, six runs). But both sets of
4 banks lost 2 to 6 points with either head, since few banks average little of the noise.

**Small consortia** upload half as much. Round 60, two seeds each, before / after all changes:

| Head | 4 banks | 20 banks | 60 banks | Other generators: 8 banks | 16 banks | Busiest bank's kB |
| --- | --- | --- | --- | --- | --- | --- |
| Global | 83 / 81 | 106 / 106 | 138 / 139 | 652 / 650 | 170 / 163 | 1,154 / 533 |
| Private | 93 / 95 | 106 / 105 | 154 / 153 | 663 / 659 | 172 / 177 | 1,031 / 477 |

Two more seeds of the new codec with a global head gave 88 for 4 banks and 171 for 16, so the differences are within the noise.

## The dense layers: what did not work

They are now two thirds of an upload. Their gradient is nearly of low rank, and the spectral step amplifies the white quantization noise in the other directions. I
tried shaping that noise: banks multiply each matrix on both sides by a negative power of the covariance of past mean directions, and the server undoes it.

| Cohort of 10, round 60 | Upload, bytes | AP |
| --- | --- | --- |
| 8 bits / 3 bits / 2 bits / 1 bit | 16,798 / 7,838 / 6,046 / 4,254 | 120.6 / 120.6 / 117.8 / 115.4 |
| 1 bit, whitened in the top 8 / 16 directions, power -1/4 | 4,254 | 115.9 / 117.9 |
| The same with 16 directions and power -0.4; on the left only; on the right only | 4,254 | 118.3; 116.4; 115.9 |
| 1 bit, three times the spectral damping | 4,254 | 115.2 |

Whitening is worth about one bit. It would need shared factors in the state and in the view, and eigendecompositions in the merge, where the full model is bound by
wall time. I did not build it; the experiment has no commit. The bits became a setting instead, `small_upload_bits`.

## Smaller cohorts

The busiest bank uploads once in each pass over the banks, whatever the cohort. A smaller cohort gets more server steps out of a pass. Means of typical and clean:

| Cohort, bits | Upload, kB | After 300 uploads | 600 | 1,200 | 2,400 | 4,800 |
| --- | --- | --- | --- | --- | --- | --- |
| 30, 3 | 8.6 | 110.2 | 125.9 | 141.9 | 154.9 | 161.4 |
| 20, 3 | 8.7 | 117.8 | 133.2 | 147.4 | 156.7 | 159.9 |
| 15, 3 | 8.7 | 119.7 | 134.7 | 148.5 | 157.2 | 157.2 |
| 10, 3 | 8.5 | 125.5 | 136.1 | 150.6 | 153.2 | 156.3 |
| 30, 2 | 6.8 | 108.0 | 125.2 | 140.2 | 153.3 | 160.1 |
| 15, 2 | 6.9 | 118.4 | 134.6 | 148.3 | 154.8 | 154.3 |
| 10, 2 | 6.8 | 121.1 | 134.1 | 147.1 | 151.7 | 151.3 |
| 15, 1 | 5.1 | 114.6 | 130.1 | 141.5 | 149.8 | 148.2 |

A cohort of 5 was worse than 10 after one pass (116.3 against 120.6, all four regimes).

**The defaults stay at 30 and 3 bits.** The cheaper settings lose final quality, and need more rounds, which is what counts with the full model and with real links. The comparison
reports both setups. A cohort that grows during a run might get both gains, but not the full model's wall time, and the quorum would have to follow it; I did not build it.

With a cohort of 15, no option of the default gained in the first pass. I changed 13 options one at a time, up and down for five of them, and got 114.7 to 120.0 against 118.3; the best was a faster
decay of the server's step. Three times the local steps, each a third as large, gave 116.8. Selecting the banks that have sent the fewest bytes changes nothing either: the leader
already takes those selected least recently, and uploads are of about equal size.

## The baselines gain more

They get the same codec, and their uploads have no weight model or statistics. I ran each with cohorts of 30 down to 10 or 6 and with 1 to 3 bits. Without a spectral step, 1 bit costs the bilevel methods nothing and
the FedAdam variants 1 to 6 points, so fine-tuning can upload 3.3 kB where the default needs 6.8. I had expected a smaller upload to widen our lead, and it narrowed it.

Their options had been tuned for a cohort of 30, and that mattered, so the two strongest got a search of their own at a cohort of 10 and 1 bit (`benchmarks.learning.tuning`; AP on 120 typical banks):

| Method | Trials | Uploads | First trial | Best trial |
| --- | --- | --- | --- | --- |
| Fine-tuning, from 1,200 uploads on | 72, after 19 set by hand | 600, 1,500, 1,800, 2,400 | 90, 128, 130, 122 | 91, 127, 132, 136 |
| SimFBO | 48 | 600, 1,200, 2,400, 4,800 | 110, 110, 102, 90 | 104, 110, 117, 121 |

The others keep their options; a smaller server step did not help FedAdam or the trusted rows alone. The switch of fine-tuning now also runs at 900 and 1,500 uploads.

## Result on the reported seeds

| | Before | Standard setup | Economical setup |
| --- | --- | --- | --- |
| Hours on a cluster, typical seed 0 | 0.037 | 0.016 | 0.013 |
| Hours in the simulator, three regimes (before: without overhead) | 0.034 to 0.062 | 0.015 to 0.031 | 0.013 to 0.027 |
| Gap closed at the end: typical, conflicting, corrupted, clean | 96%, 86%, 96%, 102% | 95%, 85%, 95%, 101% | 90%, 75%, 92%, 94% |
| Speed-up over the best baseline, median of 12 | 1.6 | 1.7 | 1.5 |
| Speed-up over the bilevel methods, lowest of 12 | 2.7 | 4.8 | 1.7 |
| Hours with 30% dropout over those without | 1.0, 1.5, 1.0 | 1.8, 1.4, 2.0 | 1.0, 3.2, 1.0 |

The default changed in the same period (`36dd590`). With the old default and the new codec, typical and conflicting close 96% and 87%, so the codec costs no quality.

The hours fell by more than half, and both ratios that prompted this work are still missed. I had thought that they came from coarse steps, and that smaller uploads would
refine them. But the step is one upload of the busiest bank, whatever its size, and a useful model takes about 600 uploads, which is one pass. Dropout pushes that just past the pass, which doubles
the hours. Before, the large histograms hid part of that step. Fine-tuning needs several passes to its level, with uploads of half the size.

The floor of the standard setup is one upload and its overhead, 10.7 kB or 0.015 hours; typical seeds 0 and 2 need 0.017 and 0.015. Half of that is the dense layers, and a quarter the protocol.
