# A proxy password outside Latin-1 crashed the client

**Found by.** Independent tester of access guards and the audit (a model).

**How it showed.** A `UnicodeEncodeError` traceback and exit status 1, which systemd restarts without limit.

**Cause.** aiohttp encodes a proxy URL's credentials as Latin-1, at the first request. It also raises for a colon in the
user name.

**Fix.** `parse_proxy` refuses both with the cause, so the node exits with 2. Sending UTF-8 instead would change the
bytes of passwords that work today.

**Test.** `test_proxy_credentials_that_cannot_be_sent_are_refused` in `tests/transport/test_invalid_certificates.py`.
