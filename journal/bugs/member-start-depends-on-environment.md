# A coordinator did not start in some environments, and did not say why

**Found by.** An independent tester (a model).

| symptom | cause | fix |
| --- | --- | --- |
| A Python that needs `LD_LIBRARY_PATH` could not start etcd. | The member starts through that interpreter, with an emptied environment. | It inherits all variables but `ETCD_*` and those of proxies. A list of allowed names would miss the next one. |
| The error ended with a Go stack trace. | It quoted the last 600 characters of the log, where the message precedes the trace. | Traces of log entries and of panics are removed first. |
| Behind NAT, the error blamed a connection to 127.0.0.1. | etcd 3.4.16 resolves its own peer URL before it serves, and logs nothing. | If a member fails and the host has no address, the error says so, after 30 s. It still does not start. A check before the start would refuse versions that need no lookup. |
| A server whose name has only an IPv6 address exited. | The socket's family followed a colon in the name. | It follows the name's addresses, with IPv4 first. |

**Test.** The last three tests of `tests/replication/test_etcd.py`, and `tests/transport/test_address_families.py`.
