# Design review

## Problem

The packages were written in parallel against a few interfaces, so the same logic could exist twice under
different names. A model that had written none of the code read it against four examples: optax (pure updates,
with the equation and the paper in the docstring), etcd-io/raft (a protocol core without I/O), h11 (frozen
events, bounded buffers, typed errors) and Flower (strict typing, contract tests, JSON output).

It read nearly all of `protocol`, `cli`, `monitoring`, `aggregator`, `coordinator`, `client`, `bilevel/default`
and the top-level modules, most of `transport`, `provisioning`, `data`, `serving` and `audit`, and samples of
`training`, `replication` and `cluster`. `codec`, `models` and the baselines got little more than the scans.

## What the scans found

| scan | result |
| --- | --- |
| Runs of six equal or same-shaped lines | 46 pairs, 36 by shape alone. The textual matches that were checked are import lists and interface signatures. |
| vulture | 9 reports, all false: click callbacks, overrides, library attributes and serialized fields. |
| Names in `src` that only tests or benchmarks use | `validate_payload` and `write_clean_copy` |
| Lint and type suppressions in `src` | 2 |
| Longest function | under 47 lines |
| Off-by-default switches | `retention.payloads` and `force_recovery`; both say why, and name their journal entry. |

The guess that a clone detector would find the twins was wrong. Each one below was a line or two, spelled
differently, and was found by reading or by listing the function names of all packages together.

## Changed

| finding | change |
| --- | --- |
| `Leader` (420 lines) also derived who has contributed, works or is idle, and passed three parallel dictionaries of tuples between its methods. Selection was interleaved with building grants. | `protocol/tally.py` returns one frozen `Tally`, and `select_candidates` is a pure function. |
| `transport/server.py` both assembled the server and checked each request. | The checks are in `transport/guard.py`. |
| The launcher, the report and the audit each spelled the paths of a run directory. | `RunLayout`, in a layer below all three. |
| Two `load_operator` functions, of which one checked the role. | One, in `provisioning`. |
| Five commands formatted JSON themselves; most declared their own path types. | `format_json` and `cli/_options.py`. |
| The core count was computed twice, once in a module about scoring locks. | `concurrency.count_cores`. |
| A bank's configuration came from a `Policy` with an empty job and zero parameters. | `resolve_cohort`. |
| Seven test modules wrapped click's runner. | `tests/support/commands.py`. |

The change to the leader was checked with the deterministic simulation: 160 schedules (120 mixed, 20 failover,
20 aggregator loss) record identical histories before and after, and the planted bugs of the test suite are
still caught. Two of them patch lines that moved, and now patch the same conditions in their new form.

Three findings did change behaviour:

- **Status hid a missing quorum.** The dashboard test failed with "1 contributions for a quorum of 2; 1 banks
  are working" for 120 s. Its bank had been stopped while it held a grant, and a grant counts as working until
  it is stale: 360 s by default. The leader had stopped waiting for it much earlier, but the status did not
  show that. The test passed only if the bank was stopped without an unused grant. `LeaderStatus.overdue_count` now
  reports such banks, and they do not count as available. The test is unchanged, and a scripted test covers the
  case without the race. The leader's decisions are the same.
- **`preflight` printed a server's text unescaped.** It had its own table code, and so lacked the escaping of
  control characters that the other commands share.
- **Two fixes for one problem.** To keep followers' answers to link requests out of the log, the handler
  avoided raising a refusal and the server also dropped `not_leader` refusals. The second fix only hid
  misdirected revocations, and is gone.

## Left

| finding | reason |
| --- | --- |
| `leader.py` still has about 380 lines. | The rest is one state machine with its action types. A further split would spread its phase over several files. |
| `Leader.get_status` advances the `GrantTracker`, so it is not a pure query. | It only notes earlier that a bank has moved, on which no safety property depends. Changing it would alter decisions. |
| `config.py` holds both the run's and a node's configuration. | Nearly every package imports it, and it has under 300 lines. |
| The audit has its own commit log reader, verified read, window maximum and file names. | On purpose: a shared bug would hide itself. It shares only `RunLayout`, the formats and the settings. |
| Two sigmoids, in the generator and in the models. | Their formulas differ, so merging them could change generated data. |
| `clip_direction` repeats `project_onto_ball` in place. | One avoids an allocation in each local step, and the other is pure. |
| `read_body` and `fetch_blob` both fill a preallocated buffer. | One refuses and times out, the other hashes; only the slice assignment is common. |
| `StratifiedRows.sample` and `.read`, and some private methods, are verbs without a noun. | Their callers were in use by running experiments. |
| `validate_payload` is a second name for `parse_payload`, used only by tests and a benchmark. | As above. |
| A follower answers a link request with a bare 421, not a typed refusal. | The WebSocket client reads only the status, and a refusal would be logged every few seconds. |
| Three test functions named `wait_until`. | One watches child processes, one a signal, and one polls. |

`None` is returned only for "not yet" or "absent" (`Leaf.get_work`, `find_table`, `read_progress`). No refusal
in the code that was read is returned as `None`.

# Second review, after the redesign

The sections above describe release 0.1.0. Most packages were then rebuilt in parallel, and a model that had written
none of the new code read it again. It read all of `src` apart from the baselines, the generator, fault injection, the
PyTorch adapter, the shared modules of `bilevel` and about a third of `models`, which got only the scans.

## Scans

| scan | result |
| --- | --- |
| Import cycles among modules and among packages, with lazy and `TYPE_CHECKING` imports (grimp) | None. The import contract covered only `data`, and now covers every package. |
| Runs of six equal or same-shaped lines | 67 pairs, 56 by shape alone. Of the 40 longest, only the codec's kernels repeat logic. |
| vulture | 23 reports, of which 5 were dead code. Tests kept three of them alive, so coverage would not have shown them. |
| Unused parameters (ruff) | One outside an interface |
| Events that are echoed, or that release 0.1.0 logged, but that nothing logs | None |

Running the test directories together found more than reading did. Five had failures that were caused by a change in
another package: the budget became an input of round 0, its default grew, a replica gained a second copy of its latest blobs, a
bank lost a file, and the default path stopped compiling. In each case the test was out of date and the product right. The first
had disabled all 27 tests of refusals in their common fixture.

## Changed

| finding | change |
| --- | --- |
| A bank's column check sorted 50,000 rows of each column twice, during the first rounds, and hashed the scaling every 10 s. | It reads 10,000 rows: from 1.30-1.44 to 0.22-0.24 s of CPU time for 200 columns (three runs). Sorting once gives 0.20-0.23 s. The scaling is constant after round 1, so only the index is compared. |
| An aggregator's suspension and spool failure, and a revocation that could not be stored, did not reach a service's journal. | They are echoed. |
| `predict` and `evaluate` each split, scored and joined a batch. | `serving/scorer.py`, and `SharedModel.restore_architecture`. |
| The banks' and the leader's WebSockets each had their own framing, and there were two asynchronous chunk iterators. | One of each. |
| `read_verified_blob`, `wait_for_complete_index`, `compute_data_digest` and two codec benchmarks had no user. | Deleted, with the one test of the second. |

## Left

The six codec kernels stay in both NumPy and numba. NumPy alone would slow dense uploads, and numba alone would put the compiler
back on the default path ([cold-start-compilation.md](cold-start-compilation.md)). The guess that at least the two elementwise
kernels would be as fast in NumPy was wrong. CPU milliseconds for 5.2M values at 1 bit, as the median of five alternating runs:

| kernel | NumPy | numba |
| --- | --- | --- |
| `encode_blocks` | 419 | 3.5 |
| `decode_blocks` | 159 | 2.7 |
| `accumulate_blocks` | 47 | 1.9 |
| `restore_blocks` | 78 | 2.5 |
| `accumulate_values` | 21 | 3.4 |
| `compute_norm` | 8.4 | 1.2 |

| finding | reason |
| --- | --- |
| `get_kernels` chooses by whether the process has imported the compiled module. | Both give the same bits, so this state decides only speed. A parameter would have to pass through every caller of the codec. |
| `UploadReceiver._add_payload` looks like a twin of `AggregatorState.add_payload`. | It calls that method, and adds the admission and the handling of a full disk. |
| `leader.py` has grown to over 700 lines. | It is one state machine; selection, deadlines, membership and the ledger are already separate. |
| The events `term_started` and `term_ended` and the metric `polling_banks` have outdated names. | They are stored or documented. |
| `initialize`, `personalize`, `score`, `calibrate` and `evaluate` are bare verbs, as are conventional methods such as `write` and `decode`. | The first five belong to the interfaces that custom models and algorithms implement or call. |
| SplitMix64 is in the codec and in `data/held_out.py`. | Each fixes another stored result, and the two packages may not import each other. |
| `explain` repeats the default algorithm's formula for source weights. | Not changed. It should be a method of the model. |
| `compute_histograms`, `check_bank` and `CommitRecord.includes` are used only by tests. | Not changed. Each is one expression. |
