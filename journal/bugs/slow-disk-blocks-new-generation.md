# One slow disk kept all replicas from starting a generation

**Found by.** An independent tester (a model).

**Symptom.** With an fsync of 1 s at one replica of three, nothing was committed after a reboot of all. 34 generations were given up in 120 s.

**Cause.** A promise takes four fsyncs, and the request had 3 s. The seed then gave up the generation, and asked for a promise of the next number.

**Fix.** The request has no timeout while the replica answers polls and its disk does not hang. Every 3 s the seed checks whether it has its recovery quorum without the outstanding promises.

**Test.** `test_one_slow_disk_does_not_block_a_new_generation_after_a_reboot_of_all`.
