# Two replicas without a link started generations against each other forever

**Found by.** Independent tester of replication (a model).

**How it showed.** The link between A and B was down, and C restarted. A and B each seeded about 164 generations in 90 s,
and nothing committed. A related lead: with the leader's main port cut to one follower and its etcd ports to the other,
nobody led.

**Cause.** Each of A and B had the newest disk that it could see. C promised every higher generation, which is quicker than
a join. In the reported case, the leader kept serving a generation that one follower could not join.

**Fix.** A replica's report names the seed that it follows, and a peer that cannot reach that seed waits. So that this cannot
become a hang itself, a replica stops naming a seed whose cluster it failed to join. A generation that has had no leader
for 10 s after such a failure ends, and its seed lets the others go first.

**Wrong guess.** The first scenario test passed without the fix, because the model of etcd joined as quickly as it seeded.

**Test.** `test_two_replicas_without_a_link_do_not_compete_for_the_third_forever` in `tests/simulation/test_rejoining.py`, and
`tests/simulation/test_lasting_faults.py`.
