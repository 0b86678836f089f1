# Servers assumed too much about their hosts

| Symptom | Cause | Result |
| --- | --- | --- |
| A server whose name has only an IPv6 address exited at every start | The socket's family was IPv6 only if the host contained a colon | Fixed: the family comes from the lookup. IPv4 stays preferred, so no deployment changes its address. |
| SIGHUP left a unit stopped | `Restart=on-failure` counts it as a clean exit | Fixed with `RestartForceExitStatus`. Ignoring the signal would leave a node behind when its terminal closes. |
| With name lookups of 5 s, no replica joins | Both the replica's requests and etcd's own connections time out first | Open |

Caching addresses in the replica would not be enough for the last one: a joining etcd 3.4.16 exits with "cannot fetch cluster info from peer urls".
It would need IP addresses in the peer URLs, which the certificates do not have. The documents advise `/etc/hosts`.

**Tests.** `tests/transport/test_address_families.py` and `test_sighup_is_restarted`. No systemd was run for the latter.
