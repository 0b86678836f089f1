# The systemd unit could not bind an etcd port below 1024

**Found by.** The project lead (a model), by reading.

**How it showed.** The coordinator's unit had no `CAP_NET_BIND_SERVICE` with `etcd_peer_port = 380`. It was not run
under systemd.

**Cause.** `format_unit` looked only at `port`.

**Fix.** It looks at both etcd ports too.

**Test.** `test_unit_may_bind_a_privileged_etcd_port` in `tests/provisioning/test_key_changes.py`.
