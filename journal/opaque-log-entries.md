# Opaque entries in the replicated log

**Problem.** The replicas decoded every entry as a `CommitRecord`, and indexed a list by its round. Seals, checkpoints and the
records of several runs could not share the log, and it could not begin anywhere but at 0.

**Options.**

| option | result |
| --- | --- |
| An envelope around each stored line | Not built. It changes every digest, or needs two formats at once, before any second kind of entry exists. |
| The caller's codec derives a `LogEntry` from the stored line | Chosen. Files, digests and requests are unchanged. A later format adds its envelope in the codec alone. |
| `Replica` generic in the type of the body | Not built: it changes the annotations of all callers, for a type that becomes a union next. `body` is `Any`, so mypy no longer checks what `head`, `get_record` and `read_head` return. |

A `LogEntry` has its index, parent, epoch, state blob and other blobs. `commit_records.py` is the codec, and an import contract keeps
`protocol.records` out of the core. `LogIndex` has a `first_index`, and raises `CompactedError` below it. It does so in `has_entry`
too, because "unknown" must not look like a fork.

**Evidence.** Equal histories in 250 consensus schedules and 580 of the whole protocol
([method](scheduler-and-round-machine.md)). The stored deployments of the previous release open and continue.
After this and the [change of the election](bugs/leader-ignores-aggregator-reach.md), 10,000 schedules of `benchmarks.consensus_simulation`
had no violation: 9,400 `mixed` (seeds 40,500 to 43,499 and 50,000 to 56,399), and 150 of each other script (from seed 40,000). They have
no aggregators, so they do not exercise the distances.

**Still open** at that time. [log-streams.md](log-streams.md) and [bounded-start.md](bounded-start.md) settle the first two.

- Only tests give `LogIndex` a base. `CommitLog` reads from 0, and `History.origin` is the digest of entry 0.
- The states form one chain: a delta applies to the state of the entry before it. Several runs need the index of the base in each entry.
- Reports keep the names `head_round` and `round` for an index, since `status --json` prints them.
- `read_commits`, `stored_history.py` and `state_chain.py` read commit records from a directory for exports and reports. They, and
  the adapters for files and etcd, are still at the top of the package. The core is in `log/`, `sync/`, `election/` and `recovery/`.
