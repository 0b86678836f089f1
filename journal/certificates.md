# Certificates and bundles

## Problem

One operator admits 600 banks that it does not administer, and must add, renew and revoke them without stopping
a run. Users of other federated systems report a wrong server name at provisioning, re-provisioning after every
configuration change, and opaque handshake errors.

## Decisions

**Identity is separate from configuration.** A certificate holds a role and a name, and nothing in `run.toml` is
signed. Servers have no list of admitted banks: the certificate is the admission. Adding a bank thus touches no
server. The cost is that removing a name from the TOML file removes nobody, so `provision` says so on every run.

**The name is the subject's UID, not its common name.** A common name is limited to 64 bytes, which is 21 Chinese
characters. A bank's name is its directory's name, unescaped; only slashes, control characters and a leading dot
are ruled out.

**etcd has its own authority.** etcd accepts every certificate of the authority that it trusts. With one
authority, any bank could rewrite the commit records.

**The registry, not the bundle, says who exists.** An operator deletes a bank's key after handing it over. If
"rerunnable" meant "create the missing keys", the next run would silently replace that key. With the registry, a
handed-over key and a key that came as a signing request are the same case. It also has every serial number ever
issued to a name, all of which a revocation must cover.

**Revocation is a set of serial numbers, checked on each request.** A CRL in OpenSSL is checked only in the
handshake and cannot give a typed refusal. The first version kept the set only in etcd. A new run starts with an
empty etcd and the same authority, which would have readmitted every revoked bank, so server bundles now carry
`revoked.json` too. That was still not enough: see revocation.md.

**Renewal keeps the key**, so that one file changes and a bank that holds its own key needs to send nothing.
Each new connection compares the files with those that it loaded. That needs no signal and no timer.

## Time for 1,000 banks

One shared core, three alternating runs, in seconds:

| keys are written | first run | rerun |
| --- | --- | --- |
| with fsync, one at a time | 6.8, 9.9, 10.2 | 0.2 |
| with fsync, from 16 threads (chosen) | 2.4, 4.4, 4.8 | 0.2 |

Keys and the registry cannot be recreated, so they are fsynced. The other files are not, as a rerun restores them.
