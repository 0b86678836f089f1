# A leader kept the arrays of every ended run

**Found by.** The developers, with three schedules of two-round runs of the small model.

**Symptom.** The leader's anonymous memory grew by 1 MB for each run, to 517 MB after 394 runs. The aggregator and the banks stayed level. A larger model leaves more.

**Cause.** A run's driver dies in a reference cycle. Servers [freeze what survives a slow collection](../handshakes.md#the-cost-of-a-connection), and scanned it again only after 4 million new Python blocks. A run leaves few blocks, but large arrays.

**Fix.** A server also scans all objects again after ten minutes. With that interval set to 30 s, memory stayed at 251 MB from run 137 to run 303.

**What was rejected.** A threshold on resident memory rises with each scan, because freed pages stay in the heap. Breaking today's cycles would not cover the next one.

**Cost.** One long collection in ten minutes. The longest stall of that run was 0.17 s. An aggregator with thousands of banks stalls for longer, which was not measured.

**Test.** `tests/test_memory.py`.
