# Download compression

Views are deltas now (`view-deltas.md`). This entry still explains the precision of their dense arrays.

## Problem

A dense view of the full model is 23.8 MB, 3.8 s on a 50 Mbit/s link, against 55 kB of upload. The goal was a
fifth of that at equal quality, with every bank decoding the same bits.

## Options

- **Snapshot:** quantize the view itself, with the upload's quantizer and a fresh seed in every round.
- **Anchor and delta:** a 4-bit anchor every 20 rounds, which banks keep, and in each round the quantized difference from it.
  Commit a4d8809 has this design, selected by `anchor_interval`, and the benchmark of the table below.
- **A chain of deltas** was not built. A bank that takes part in one round of ten needs ten of them: 10 bits a value at best.

Small model, 600 banks, cohort 30, 60 rounds, three seeds, with an early version of the default algorithm (mean average
precision 0.156). Bytes are the mean for one contribution, anchors included. Changes are paired by seed.

| download | kB | ratio | change in average precision |
| --- | --- | --- | --- |
| float32 | 486 | 1.0 | |
| **4-bit snapshot** | 70 | 7.0 | 0.0000 (0.0000 to 0.0000) |
| 2-bit snapshot | 54 | 9.1 | +0.0001 (-0.0001 to +0.0004) |
| Anchor and 2-bit delta | 76 | 6.4 | -0.0001 (-0.0001 to -0.0001) |
| Anchor and 1-bit delta | 68 | 7.1 | +0.0001 (+0.0001 to +0.0001) |

| full model, CPU time, median of 15 alternating calls | 4-bit snapshot | anchor and 2-bit delta |
| --- | --- | --- |
| Merge | 103 ms | 125 ms |
| Decoding at a bank | 13 ms | 31 ms |
| Committed state | 45.0 MB | 47.4 MB |

## Decision

Snapshots. With 30 of 600 banks in a round, a bank's anchor has usually expired when it is next selected, so it downloads
both blobs. A longer interval would bring the bytes toward those of a snapshot at the delta's width, and a 2-bit snapshot
cost no measurable quality here. Removing anchors also removed the banks' view cache and views of several blobs.

I expected to need 6 bits, and deltas to be necessary below that. The view's error does not accumulate, since banks
upload changes and the coordinator applies them to its exact state, and it is small beside the noise of a minibatch.
The dense layers keep 6 bits.

That early algorithm made little use of the embedding, so the table above was not a sensitive test. With the final one at
full size, compression in both directions cost 0.0010 of average precision with 4-bit snapshots (2.58 MB) and 0.0018 with
2-bit ones (1.37 MB), against no compression; docs/codec.md has the table. The default is therefore 4 bits. Deltas were not
measured again: they might reach 4-bit quality in fewer bytes where banks take part often.

## Smaller changes

- Blocks of zeros have no codes, and small arrays get 6 bits instead of 8. Together they took the full view from 3.09 to
  2.62 MB, although the view gained momenta in between.
- Omitting zeros flattered the no-op benchmark at first, because its embedding started at zero. It now has random values.
