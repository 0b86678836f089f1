# The sample cache was trusted

**Cause.** `load_cache` read only the footer. A damaged record became a training row, and could calibrate the stored head.

**Fix.** Format 5 ends with the digest of its footer and that of the whole file. A process verifies a file once for each inode, size and ctime,
and again before it fits a head, since a failing disk changes no metadata. A damaged file is built again from its table.
The footer has its own digest, because its `id_column` cannot be recomputed and should outlast damage to the records. A cache of format 4 is
built again, and only its footer is read.

**Cost.** 10 ms of CPU time for a cache of 46 MB in the page cache, and 0.04 ms for each later check (one run).

**Not built.** A checksum for each block would also catch silent damage between two verifications. It would add work to every batch, and the
error would arise in the middle of an update. Such damage can affect a bank's uploads until its next start, but not its head.

**Tests.** `tests/data/test_damaged_caches.py`, with a cache that bf1bf5d wrote.
