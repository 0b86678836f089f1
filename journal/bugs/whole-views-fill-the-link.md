# After the loss of an aggregator, hundreds of whole views filled the others' links

**Found by.** The developers, with [10,000 banks](../handshakes.md#why-commits-paused-for-21-s).

**Symptom.** Commits paused for 31 s. One aggregator was busy throughout and the other mostly idle. It accepted one upload in 10 s, and its link to the leader timed out six times.

**Cause.** Every replacement and every upcoming bank got its view of 4 MB at once. The transfer queue orders only the writes, and the kernel buffers megabytes for each connection. So all views ended last, and the round's
small views, its uploads and the reports competed with them. The leader saw lag and no uploads, and selected still more banks. All of the lost aggregator's banks also [moved to the same other](loaded-aggregators-suspended.md).

**Fix.** An aggregator has at most 32 views of over 1 MB on their way, as it already did with models. A permit is held until the bank has acknowledged the bytes, or would have at 4 MB/s. It goes first to a bank that has an assignment,
also if that came while its prefetch waited.

**Results.** See [the edges](../edges-of-aggregation.md).

**Test.** `tests/aggregator/test_large_downloads.py`.
