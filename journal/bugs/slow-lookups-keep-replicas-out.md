# Slow name lookups keep replicas out (not fixed)

**Symptom.** While the first name server is down, each lookup takes 5 s, and no replica joins. With etcd 3.4.16, a coordinator whose own name
does not resolve on its machine does not start.

**Cause.** etcd looks up a peer for each connection, within one second plus the election timeout. 3.4.16 also resolves both sides of each
comparison of two peer URLs, even equal ones.

| option | verdict |
| --- | --- |
| `RES_OPTIONS=timeout:1` for the member | The pinned binary is static, so it has only Go's resolver, which reads only `/etc/resolv.conf`. |
| Addresses as peer URLs | The certificates name hosts, and a peer's certificate is always verified against the URL. |
| An election timeout of 5 s | Every failover would take that long, and the comparisons of a join would still take about a minute. |
| A private `/etc/hosts` in a mount namespace | The systemd units forbid namespaces, and should. |

Only the binary and the units were inspected; none of these was run.

**What changed.** A failed member now says that its lookup was too slow, or that its name does not resolve, and that `/etc/hosts` helps.
`test_failed_member_names_a_slow_lookup` tests the message.
