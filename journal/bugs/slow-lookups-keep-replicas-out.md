# Slow name lookups keep replicas out (partly fixed)

**Symptom.** While the first name server is down, each lookup takes 5 s, and no replica joins. With etcd 3.4.16, a coordinator whose own name
does not resolve on its machine does not start.

**Cause.** etcd looks up a peer for each connection, within one second plus the election timeout. 3.4.16 also resolves both sides of each
comparison of two peer URLs, even equal ones.

Each option ran once, with three coordinators and lookups of 5 s, on busy cores. The figure is the time to round 3, with a limit of 150 s.

| option | etcd 3.4.16 | 3.4.23 | 3.5.16 |
| --- | --- | --- | --- |
| A CONNECT proxy in the coordinator with cached addresses, through `HTTPS_PROXY`, and a 10-minute cache for the coordinator's own requests | no commit | | 92 s |
| An election timeout of 5.5 s, and that cache | no commit | | 108 s |
| An election timeout of the measured lookup, without the cache | | no commit | no commit: the coordinator's requests to a peer's member time out |
| **The same, with those requests' timeouts lengthened too (chosen)** | not run | round 1 | 91 s |

The proxy was rejected: it would carry all Raft messages through Python, and 3.4.16 compares URLs with lookups that bypass it. The long cache
would hide a coordinator's new address. The chosen option changes nothing while lookups are fast.

Not run:

- `RES_OPTIONS=timeout:1`. The pinned binary is static, so it has only Go's resolver, which reads only `/etc/resolv.conf`.
- Addresses as peer URLs. The certificates name hosts, and a peer's certificate is verified against its URL.
- A private `/etc/hosts` in a mount namespace. The systemd units forbid namespaces, and should.

**Later.** With an [election timeout of 5 s](fixed-election-timeout.md), running members keep their connections. A member's start allows for 12 lookups, and its timeout doubles. All sessions of a process share the known
addresses: a new leader had waited for two lookups, which made a failover take 11 s instead of 0.8 s. With 3.5.16, a start now takes 50 s and a rejoin 85 s. With 3.4.23, a start took 111 s before it allowed for the lookups.

**What remains.** With 3.4.16, no replica joins: etcd gives its comparisons of the members' URLs 30 s in all, and two members already need six lookups. A failed member says that its lookup was slow, or
that its name does not resolve, and that `/etc/hosts` helps.

**Tests.** `test_slow_lookup_lengthens_the_timeouts`, `test_failed_member_names_a_slow_lookup`, `test_timeout_of_a_start_follows_the_lookups_and_grows_until_it_suffices` and
`test_address_that_one_session_knows_serves_another_session_and_port`.
