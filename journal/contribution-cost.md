# The cost of one masked contribution

## Problem

On the reference network, a round with a cohort of 60 spent 0.1 to 0.13 s between its last upload and its seal. The leader's event loop received 65 uploads within
about 170 ms, and needed 3.4 ms for each. An aggregator sent four times the bytes that it received.

## Roofline

An upload of 178 kB has 134,000 words, and its check adds 376,000 of them. Each primitive alone, on a core of a loaded AMD EPYC, in µs:

| step | aggregator | follower | leader |
| --- | --- | --- | --- |
| Gather, signs and sums of the check | 550 | 550 | 550 |
| AES-CTR, one mask each for two seeds at the leader | | 66 | 132 |
| BLAKE3 and SHA-256 of the payload, and its copy in the spool | 260 | | |
| Ed25519 and HPKE | | about 400 | about 400 |
| **Sum** | **810** | **1,020** | **1,080** |

The rest is NumPy's overhead for a few hundred short calls.

## Changes

No change alters a byte of a payload, an opening or a sum. A payload that is resent after an upgrade would otherwise be opened in two ways.
`MaskedRound` of `benchmarks.privacy` ran 60 recorded uploads of 178 kB, three times each and alternately with 8324d74. The machine's load was about 70 on 32 cores, which
roughly doubles these CPU times. Each row is one change.

| change | step | before, ms | after, ms |
| --- | --- | --- | --- |
| Running sums of the masks. The release only corrects them for banks that were not sealed. | Release at the leader | 17.6, 24.3, 21.0 | 0.95, 0.87, 0.90 |
| | Release at a follower | 8.9, 12.5, 9.5 | 0.40, 0.38, 0.44 |
| All parts in one array operation | Verdict | 1.10, 1.22, 1.25 | 0.62, 0.60, 0.57 |
| The same for openings, and all bit planes of a part at once | Aggregator | 2.46, 2.81, 2.85 | 2.23, 2.21, 2.07 |
| The same, less the cost of the running sums | Leader's opening | 2.47, 2.89, 2.81 | 2.42, 2.44, 2.20 |
| Four large products for the rotation, and less Python for each part | Bank | 9.7, 10.6, 10.0 | 9.5, 9.5, 8.8 |
| The check's sample is drawn while the banks compute | First upload of a round, at each server | 20 to 30 on the reference network | off the path |

The aggregator's goal of 1.5 ms with TLS and the view is missed: on the reference network the check and the sum alone took 1.5 to 2.4 ms for 235 kB.

**A worker process.** From a quorum of 10 on, a key holder only verifies and decrypts an envelope. A child process expands, opens and adds the masks.
For 65 uploads of 226 kB, alternately, the event loop took 2.59, 2.26 and 2.32 ms an upload without it, and 0.87, 0.82 and 0.75 with it. The release takes about 1 ms more, and the worker 56 MB.
The release stays in the coordinator, which takes the worker's sums and corrects them to the seal. If the worker dies, or answers nothing for 2 s, the coordinator
does its work. A thread was tried first, and waited for the GIL after each short call.

On the reference network, the worker and the early sample together took the leader's stalls of over 50 ms from 160 to 2, and the first upload of a round at an aggregator from about 18 to 4 ms.
That is one run each, with other changes between them. The time from the last upload to the seal hardly moved, from 0.133 to 0.126 s, while the uploads grew from 261 to 398 kB.

**Directives.** The leader answers each report, and each answer visited every selected bank: 10% of an aggregator's CPU time with a cohort of 600, growing with its square. They are now
visited when the round has changed, and otherwise every 0.2 s. I did not measure the result.

## Views

In the run with a cohort of 60, the banks downloaded 5,660 MB for 9,500 merged contributions of 128 kB.

| download | MB |
| --- | --- |
| The view with each assignment | 1,970 |
| Views that a waiting bank prefetched round after round | 1,935 |
| Catching up after an absence | 1,755 |

Sizes in kB, from 45 recorded rounds of the `full` model. Catching up is after 45 rounds, and counts only table rows.

| option | point | whiteners | catching up | verdict |
| --- | --- | --- | --- | --- |
| bfloat16 | 93 | 116 | 435 | |
| **A Huffman code for the exponents** | **62** | **82** | **339** | Chosen. It is lossless, and takes 1 ms to encode and 0.6 ms to decode. |
| Coded differences from the previous round | 52 to 58 | 76 to 82 | | Rejected. The point moves by 16 to 26% of its norm in each round. I had expected 2%. |
| Merging the oldest parts early, with the Huffman code | | | 335 | Rejected. Parts repeat fewer rows than I thought, and the replicas would store 18% more. |

Not tried: fewer mantissa bits, which would save 6 kB of the point for each bit and needs a comparison of quality.

## What failed

- **A compiled gather** (731325b) took 540 to 620 µs against NumPy's 500 to 600. Without signs and unrolled, it took 280. That would save 15% of an opening, for LLVM in every server.
- **16-bit indices,** to keep the gather in the cache, changed 833 µs to 813. The gather is bound by instructions.
- **Rotating rows of 64 words** instead of permuting words would need no gather. I did not build it: a bank that flips the top bit of two whole rows would pass every time.

## What stands in the way

With a cohort of 600 and uploads of 260 kB, each of three links needs 0.42 s for the uploads alone, and one worker about a second. A round of 1 s needs more aggregators,
and several workers for each holder. Half of an upload of 226 kB is table rows at 15 or 16 bits.
