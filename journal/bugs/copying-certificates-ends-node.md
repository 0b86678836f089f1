# Copying renewed certificates could end a running node

**Found by.** A developer (a model), from one failure of `tests/provisioning/test_running_cluster.py` on overloaded cores.

**Symptom.** An aggregator exited with "cannot load certificate ca.pem" after the renewed PEM files were copied over its own.

**Cause.** It read `ca.pem` for every proof, and a copy first truncates the file. The code had two more such places. A bank loaded
its credentials anew at its first connection to each aggregator. A reload that failed on a truncated `ca.pem` was never repeated,
so the node kept its old certificate.

**Fix.** The aggregator and the bank load these at their start. A failed reload is repeated when `ca.pem` changes. A coordinator
still reads that file for a returned revocation, where a failure ends only the request.

**Cost.** A bank holds one TLS context for each aggregator from its start.

**Test.** `tests/transport/test_copied_credentials.py`, and
`test_bank_fails_over_while_its_certificate_file_is_being_copied` in `tests/client/test_router.py`.
