# A seed with a newer etcd kept the others out

**Symptom.** With etcd 3.5 at the seed and 3.4 at the other two replicas, nothing was committed.

**Cause.** A cluster takes its first member's version, and refuses older members. The seed's disk was then the newest, so it seeded every later
generation too.

| option | verdict |
| --- | --- |
| Prefer the oldest etcd among equal disks | Needed, but not enough if the newer one has the newest disk. |
| Hold the cluster's version down | etcd has no such flag. |
| A request for a peer's mirror | Not built: the seed's etcd already serves the same data to a client of any version. |
| Run the ordinary catch-up against the seed's member | Chosen. The disks are then equal, and the first rule applies. |

The copy is made once for each generation, and only without a leader, because its barrier write disturbs staging. A minority with the older
version stays out of a working cluster, and says why.

**Test.** `test_majority_commits_if_the_newest_disk_has_a_newer_etcd`, on the model of etcd.
