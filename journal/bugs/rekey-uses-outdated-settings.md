# `rekey` wrote an outdated `run.toml` or host

**Found by.** Independent tester of access guards and the audit (a model).

**How it showed.** `rekey operator` put the earlier budget back into every bundle. `rekey` of a server that had moved
while revoked certified its former host.

**Cause.** `provision` skips revoked members. The other commands take the run from the operator's bundle, and `rekey`
took the host from the last certificate.

**Fix.** The operator's `run.toml` is written also while the operator is revoked, and `rekey` takes the host from it.

**Test.** `test_rekey_of_the_operator_keeps_the_current_run` and `test_rekey_certifies_the_current_host` in
`tests/provisioning/test_key_changes.py`.
