# A part of a large seal was taken for a reference

**Found by.** An independent tester (a model), who killed all coordinators during a seal of 10,000 columns.

**Symptom.** Each replica that seeded the next generation exited with a `UnicodeDecodeError`, also under the override.

**Cause.** A reference was any resident value that begins with 0xc1, which MessagePack never does. But the parts of a seal are slices, and 1 in 256 begins with that byte. A live
write gives etcd a reference for them; a new generation gives it the values.

**Fix.** A reference is also smaller than every value that can be referred to. Stored mirrors need no change.

**Test.** The value of `test_every_replica_gets_a_value_of_which_etcd_has_the_digest` now begins with that byte.
