# A node ran with another node's certificate

**Found by.** Independent tester of access guards and the audit (a model).

**How it showed.** An aggregator with another's `*.pem` files linked to the leader under that name, and the two ended
each other's link 52 times in 20 s.

**Cause.** Only `preflight` compared the certificate with `node.toml` and `ca.pem`.

**Fix.** A node runs that check at its start, and exits with 2. Renewals are installed without a restart, so the same
mistake reached running processes too: they now keep their credentials if the new certificate has another subject.

**Test.** `test_node_does_not_start_with_a_certificate_of_another_bundle` in `tests/provisioning/test_key_changes.py`,
and `test_running_process_ignores_the_certificate_of_another_member` in `tests/transport/test_invalid_certificates.py`.
