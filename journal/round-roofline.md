# The roofline of a round on the reference network

Written before the round path was rebuilt. On 8a9433c a round took 2.11 s on this network, of which a bank's
arithmetic was 0.07 s.

## The bound

The promises fix the order: a bank computes only on a committed state, and a state is committed only once a majority
has it on disk. So one round is a cycle through the leader, a leaf, the farthest bank of the cohort, the leaf, the
leader and one follower. The sizes below are the targets of the redesign, not measurements: a view delta of 100 kB, an
upload of 50 kB, a sum of 0.5 MB from each leaf, a state delta of 1 MB, and 30 banks at each leaf.

| hop | latency, ms | transfer, ms | why |
| --- | --- | --- | --- |
| Leader to both leaves | 15 | 2 | Two view deltas at 1 Gbit/s |
| Leaf to bank | 40 | 24 | Thirty view deltas share the leaf's link |
| Bank to leaf | 40 | 4 | One upload at 100 Mbit/s |
| Both leaves to the leader | 15 | 8 | Two sums share the central link |
| Leader to a follower and back | 30 | 8 | One state delta |
| All | 140 | 46 | |

Two durable writes (the bank's payload and the follower's delta) add 3 ms, and a merge of about a million values 10 ms.
The bound is therefore about 0.2 s beyond the banks' arithmetic.

## What follows from it

- Latency is two thirds of the bound, so round trips matter more than bytes once the bytes are deltas.
- A leader in the east or west adds 30 ms, because the other leaf is then 60 ms away. The central replica should lead.
- Each further exchange between the leader and a leaf or follower costs 30 ms, and each with a bank 80 ms. The release
  had a separate write for the grants, a pull for the view at two tiers, `100-continue`, a pull for the sums, and
  three exchanges for the commit.
- Sealing without the banks at 80 ms would save 40 ms, but would exclude the same 30% of the banks from every round.
