# Secure aggregation: masking between two parties

Not built, and replaced by masking.md. This entry has the earlier design, and why that replaced a first proposal.

## Why it is still needed

The category key hides which value a row belongs to (label-privacy.md). An aggregator still reads single uploads,
and docs/security.md measures what remains: the fraud count of a small bank, membership of its rows, and
everything about shared merchants if one bank gives the key away. In the same benchmark, the cohort's sum gave no
better estimate of any bank's counts than a guess. So the goal is that no server sees anything but that sum.

## The earlier proposal, and its two errors

It used pairwise masks between the banks, with secret-shared seeds for dropout. Measured on 8a9433c with a cohort of 30:

| part | cost |
| --- | --- |
| Exchanges with a bank in each round | 3 instead of 1, and the bank stays online until the commit |
| Unmasking 5.4M values after 9 dropouts | 0.51 s |
| Modular sum at 5, 6, 7 and 8 bits: relative squared error of the encoder's sum | 0.47, 0.096, 0.023, 0.0057 |
| The codec at 1, 2 and 4 bits: the same | 0.20, 0.047, 0.0040 |
| A dense table at 6 bits | 4.05 MB an upload, against 0.037 MB |

It concluded that masking needs the dense table, and that two servers would have to decode uploads jointly. Both are
wrong. Masks must cover the same positions only if they have to cancel each other. If a second party removes them, each
bank can mask just the rows that it sends, and that party needs nothing but a stream cipher and a subtraction.

## Design

The aggregators hold masked uploads and no keys. The coordinators hold a key and never get an upload. The two must have
different operators.

1. The coordinators share an X25519 key pair. Its public key is part of the signed round statement.
2. For each upload a bank draws an ephemeral key, and derives a seed by HKDF from the agreed secret, the round and its name.
3. It rounds each value to a public grid, with dither, and adds AES-CTR output modulo 2^b. For a table row, the counter is
   the row's index. It uploads the masked values, the plain indices and the ephemeral public key, which it signs.
4. Aggregators add modulo 2^b, by index, as they add integers today. They pass on each contribution's signed public key
   and index list.
5. The leader derives the seeds of the sealed contributions and subtracts their masks.

| property | how |
| --- | --- |
| Round trips for a bank | None added. It needs one public key, and nothing from other banks. |
| Dropout and top-ups | Free: a mask that was never added is never subtracted. |
| Table | Stays sparse. |
| Bytes | About 100 for the key and signature. The modulus must hold the sum, so dense values need 6 to 8 bits (see above), and table values 16. |
| Leader's time | One key agreement a contribution, and as much key stream as the uploads have bytes. Not measured. |

## What it changes, and what it leaves

- **One sum a round.** Two unmasked sums that differ by one bank reveal that bank. An aggregator must release each
  contribution in one sum only, and no sum of fewer than a minimum number of banks. After a lost sum, banks mask afresh. A
  leaf with too few banks passes its masked sum to its parent instead of the leader.
- **Norm limits.** Aggregators can no longer check them. One bank can make a sum random, and the leader can only skip that
  round. Range proofs would restore the check; their cost was not measured.
- **Indices stay visible,** to both parties. Banks choose rows by gradient size, which depends on labels, so the
  category key remains necessary. A row that one bank alone sends is that bank's value in the sum.
- **The codec must be additive.** Payloads now have their own rotation and block norms, and are decoded before they are
  added. This is the largest change, and the reason to wait until the codec has settled.
- **The audit** can still recompute a round from the payloads that banks retain before masking.
