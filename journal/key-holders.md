# The key holders on the cluster

[masking.md](masking.md) has the construction. This entry has the decisions that put it on the replicas (`coordinator/masking/`).

## Keys

| option | verdict |
| --- | --- |
| A key file in each bundle, and the public keys in `run.toml` | The first plan. Every upgrade, `rekey` and added coordinator would need a new bundle at 600 banks. |
| HKDF of the certificate's private key, announced with a signature by that certificate | Chosen. `masking.key` and `pinned-keys.toml` remain for banks that do not trust whoever made the keys. |

The record of the previous round fixes the holders. A bank that refused a round with a revoked holder would stall it, and a leader that skipped
it would lose a round for each revocation. Instead the bank encrypts nothing for that holder, which is outside the context's digest.

At first the leader asked only serving replicas for their keys. With five replicas, a run's first round then had three holders, and the loss of
one skipped it (seen in the protocol simulation). It now asks every reachable one, and a first start needs all of them to be reachable.

## Knowing that a seal may be lost

A restore can lose a seal whose masks were released. The banks resend the same bytes, so a second seal would give a second sum.

| option | verdict |
| --- | --- |
| A flag in the ancestry when the state directory is a copy (inode numbers) | The first plan. It misses a snapshot of whole disks. |
| A new history id unless one replica has kept running or has a witness | Wrong: the follower from which the backup was taken keeps its witness. |
| A new history id unless a majority has | Chosen. Such a majority includes a holder of every acknowledged write. |
| A new secret for the same round, instead of a skip | Not safe: a bank's values for that round would be in two sums. |

The price is one skipped round for each masked run after a reboot of most coordinators, or after a reboot of one and a lost disk at another.
The id is a replicated key, so it outlasts the 32 ancestors.

## The seal

It is an ordinary replicated key, split into writes of 2 MiB if need be. A blob would avoid etcd's gateway, but blobs are tied to log entries:
staging, catch-up and pruning would all need a second owner. A holder reads the seal from the staged write, so the release does not wait for
its own etcd member and mirror. Reading it from the mirror [stalled a slow follower](bugs/holder-reads-starve-promise.md).

The openings are ordinary requests, up to eight at a time for each holder, with all envelopes that are waiting. A WebSocket would save their
headers, but would need its own reconnection and its own model in the simulation.

## Time

On the reference network, with 6 banks, the `full` model and four busy cores, the medians of one run of 17 rounds were 57 ms for the seal and 43 ms
for the release. The openings' round trip of 30 ms precedes them. That is about 135 ms, against a goal of 150 ms. It was not measured with 60
banks, whose mask sums take 5 to 9 ms longer.

## Evidence

`tests/simulation/consensus_streams.py` runs two masked runs at a time on the real replicas and holders. Every leader draws a new cohort, and
the check fails if two seals of one context are released. It catches a new leader that ignores the stored seal, a release before the
acknowledgement, a restore that keeps the history id, and a commit that keeps the envelopes.
