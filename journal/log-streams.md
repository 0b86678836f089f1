# One log with a stream for each run

**Problem.** An entry's index was its round, and a delta applied to the state of the entry before it. A second run could not share the log.

| option | verdict |
| --- | --- |
| A log for each run | Not built. The start gate would compare several heads, and `staged.bin` holds one write. |
| An envelope around each record, with its position | Not built. Old lines would need a second format, and a record would have two digests. |
| `index` and `log_parent` in the record, absent in old ones | Chosen. Old lines keep their bytes and digests, and divergence is still decided by one hash chain. |

The price is that a record's digest is known only when it has its position. `Leadership.commit_round` therefore returns the stored record.
Four tests that chained their own copy failed at once, because `is_successor` checks both parents.

**What follows the stream.** State chains, snapshots, `recent_rounds`, and what a replica must have before it acknowledges. That last one is
the chain and the head's blobs of *every* unfinished stream, not only of the entry's own: a paused run must be able to go on from any majority.
The planted bug `catch_up_omits_other_streams` shows that the simulation checks it.

**Ended runs.** The replicas know only that a record with a model is final. They are not told of a cancellation, so a cancelled run counts as
unfinished. It costs its chain's verification at each start, and no snapshot once eight other runs are more recent. Telling them would need an
entry without a round, which every reader of the log would have to skip. A final record can be followed by another, when `rounds.count` is raised.

**Earlier releases.** The mirror's format is 3. bf1bf5d opens the mirror before the log, and refuses it there.

**Found by the simulation:** [a backup without the blobs of a second run](bugs/backup-lacks-other-runs-blobs.md).
