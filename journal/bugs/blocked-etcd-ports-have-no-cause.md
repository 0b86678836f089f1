# A seed with blocked etcd ports gave no cause

**Found by.** A lead of an independent tester of replication (a model).

**Symptom.** After a reboot of all replicas, the etcd ports of the one with the newest disk were blocked. It had no
reason for its wait, and the others said that they waited for it although it ran. Shown in the simulation only.

**Cause.** The seed withdrew because nobody could join it, and did not keep that error as its reason.

**Fix.** It keeps the reason, which names its etcd ports. The wait itself stays: after a reboot of all, the newest
disk may have the only intact copy of an acknowledged write.

**Test.** `test_rebooted_seed_with_blocked_etcd_ports_names_them` in `tests/simulation/test_lasting_faults.py`.
