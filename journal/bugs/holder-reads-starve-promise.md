# A key holder's reads kept a slow follower from promising

**Found by.** The consensus simulation with masked runs, in one of its first 24 schedules, before any release had the code.

**Symptom.** After a follower's disk had been slow for a second, 18 generations in a row failed for want of its promise.

**Cause.** Each request for openings or masks read the mirror, on the thread that also writes it. The leader repeats a request after 2 s, and a
cancelled read stays queued. The promise waited behind those reads for longer than the seed waits.

**Fix.** Each replica keeps the entries under `masking/` in memory, so a holder reads no file.

**Test.** `test_follower_with_a_slow_disk_delays_no_round_and_has_no_backlog_afterwards`. Before the fix, that follower was at entry 3 of 88.
