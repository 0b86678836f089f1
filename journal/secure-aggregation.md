# Secure aggregation: what it would cost

Not built. This entry measures the parts and proposes a design. All figures are for the default algorithm, a cohort
of 30, three seeds (mean, then range), and one core of a shared 32-vCPU machine.

## Why it is needed

An aggregator sees each bank's upload. One might hope that 1-bit quantization after two random rotations leaves little
of a single bank in it. That is false for the full model. Its embedding update is sparse (0.2% of the rows), the
rotation mixes only within blocks of 1,024 values, and each block's norm is sent in the clear. Ranking rows by their
decoded norm finds the hashed categories in a bank's batches almost perfectly; docs/security.md has the table. The
small model hides more (AUC 0.62 against 0.96) because 14% of its rows are in use, so that the noise of each block covers the weak ones.

The same measurement limits what secure aggregation can promise. The sum of 30 uploads still shows that *some* bank
of the cohort used a row (AUC 0.84), and every bank downloads that sum as the next model. Secure aggregation hides
which bank it was. Hiding that a value occurred at all needs noise or a minimum count.

These figures predate sparse uploads (journal/sparse-uploads.md), which name a sample of the rows outright;
docs/security.md has the present figures. Masking needs the dense form, so it would also give up their saving.

## The codec

Masks cancel only if the server adds the very words that the banks send. Today's payloads are not additive: each has
its own rotation and its own block norms, and is decoded before it is summed.

| option | bits a value | verdict |
| --- | --- | --- |
| Mask the decoded 64-bit integers that aggregators add today | 64 | 43 MB an upload: more than the hourly budget. |
| One shared rotation and grid, subtractive dither, sum modulo 2^b | 5 to 6 | Measured below. |
| Secret-share the 1-bit payload between two servers that do not collude, and decode the shares jointly | 1 | Keeps the budget. Needs a second operator and a two-party computation on every uploaded value. Not measured. |

Relative squared error of the cohort's sum, on real uploads of the small model in round 7
(`python -m benchmarks.privacy.secure_aggregation quantize`):

| upload | encoder | embedding |
| --- | --- | --- |
| codec, 1-bit | 0.197 (0.156 to 0.23) | 0.292 (0.195 to 0.354) |
| codec, 2-bit | 0.0466 (0.0366 to 0.0546) | 0.0699 (0.0463 to 0.0846) |
| codec, 4-bit | 0.00401 (0.00315 to 0.00465) | 0.00606 (0.004 to 0.00737) |
| modular, 5-bit | 0.471 (0.423 to 0.51) | 0.279 (0.225 to 0.333) |
| modular, 6-bit | 0.0958 (0.0869 to 0.103) | 0.0572 (0.0486 to 0.0677) |
| modular, 7-bit | 0.023 (0.0208 to 0.0245) | 0.0144 (0.0134 to 0.016) |
| modular, 8-bit | 0.00566 (0.00507 to 0.0061) | 0.00436 (0.0033 to 0.0058) |

The modular sum needs **5 to 6 bits to match today's 1 bit**. The range must hold five standard deviations of the sum,
and every bank adds the rounding noise of that coarse grid. The grid must be public before the round, so it follows the
previous round's sum. The benchmark rotates across the whole vector, since one grid cannot serve blocks with different norms.

An earlier measurement, with a cohort of 48 and an earlier form of the algorithm, needed 6 bits for both segments (0.079 and
0.077 against the codec's 0.074 and 0.094). There the error stopped falling 4x per bit from 7 bits on, presumably because
some coordinates wrapped around. The range was not tuned.

## The budget

Arithmetic for 5.4M values, 40 MB an hour, and 600 banks of which 30 upload in a round:

| upload | bytes | uploads per bank and hour | rounds an hour |
| --- | --- | --- | --- |
| sparse, as sent today | 0.037 MB | 1,080 | 21,600 |
| dense, 1 bit | 0.69 MB | 58 | 1,160 |
| masked, 5 bits | 3.38 MB | 11.9 | 237 |
| masked, 6 bits | 4.05 MB | 9.9 | 198 |

Wherever the budget binds, **hours to a useful model grow five- to sixfold** against dense uploads, and about a hundredfold against sparse ones. Key material is negligible: two public
keys, and for each of 29 neighbors two encrypted shares and one revealed share, come to about 3 kB, or 0.1%. A cheaper
way to get the factor back is to upload fewer values: the embedding table is about 90% of the upload, and a bank uses 0.2% of
it. The index set would have to be the same for the whole cohort, or it reveals exactly what the masks are to hide.

## Dropout

Double masking (Bonawitz et al.'s protocol, from memory): each bank adds a mask of its own and one for each neighbor. After
the seal, survivors reveal shares of the survivors' own seeds and of the dropped banks' keys. The benchmark does the key
agreement, masking and unmasking on 5.4M bytes with 9 of 30 banks dropped, and checks that the sum is exact. It leaves out
the secret sharing of the 32-byte seeds (`python -m benchmarks.privacy.secure_aggregation mask`):

| neighbors | CPU s at each bank | CPU s to unmask |
| --- | --- | --- |
| 0 | 0.006 (0.004 to 0.010) | 0.099 (0.046 to 0.192) |
| 16 | 0.045 (0.045 to 0.045) | 0.293 (0.275 to 0.315) |
| 29 | 0.078 (0.077 to 0.079) | 0.506 (0.491 to 0.520) |

A bank's cost is small. Unmasking lies between the last upload and the commit, where the goal is 1 s, and would take half of
that (1.07 s for a cohort of 48), so it should be spread over the aggregators. Fewer neighbors save little and leave no room:
with 16, a threshold of 9 and independent 30% dropout, a given seed is unrecoverable with probability 7%, and a round needs all
30. With 29 and a threshold of 15 it is 1%, and only in rounds that miss the quorum of 18 anyway. Use the complete graph.

## What would change in the protocol

| today | with masks |
| --- | --- |
| The leader tops up a cohort during an attempt. | Masks fix the cohort at the start. A top-up is a second group with a threshold of its own. |
| A failed merge is unsealed, and contributions are reused in another set. | Two unmasked sums that differ by one bank reveal that bank. The sealed set must be recorded in etcd before unmasking, and a bank answers for one set only. |
| A lost aggregator costs some contributions. | The same before the seal. After it, the survivors must upload the same bytes again. |
| One exchange per round. | Two more, for shares before the upload and for unmasking after it. Banks must stay online until the commit. |
| Aggregators check each payload's norm. | They cannot, and one bank can make the whole sum random. Restoring the guard needs zero-knowledge range proofs (not measured). Without them the leader can only discard an implausible sum, and cannot tell who caused it. |
| The audit recomputes a round from the banks' payloads. | Unchanged, if banks keep the payload from before masking. |

The tree, grants and meter stay as they are: modular sums are as independent of order as integer sums, and the payload's size is fixed.

## Proposal

1. Mask round 1 first. Its histograms are sent uncompressed once, so the budget is no obstacle, and they are the most readable thing
   that a bank sends.
2. Offer the 6-bit modular sum as an option for consortia that trust their banks more than their aggregators, at up to six times the hours.
3. If the consortium can name two operators that do not collude, measure the two-server design before making either the default. It alone
   keeps 1 bit, needs no recovery for dropout, and can check norms.
