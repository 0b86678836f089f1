# Revocation and signed rounds

## Problem

In 8a9433c only incoming requests were checked, against a set that each server filled when it got around to it.
Trials on real processes found four holes:

| trial | result |
| --- | --- |
| Revoke a follower | It received 26 of the next 30 states, and 7 commits counted it. The leader opens those connections. |
| Revoke an aggregator, restart all coordinators | Readmitted 8 times in 8: it connected before the set was read. |
| Revoke a bank whose aggregator is cut off | Its upload was merged. Only the aggregator knew its certificate. |
| Any aggregator | Could serve a false model, and banks never learned of revocations. |

## Decisions

**The set is part of the credentials.** A parameter for each session can be forgotten, which is how the first hole
arose. Now no TLS context can be built without the process's set. The outgoing check is in the TLS object's
`read` and `write`, since a check in the handshake misses pooled connections and WebSockets.

**The leader decides, by serial number.** Each contribution is reported with its uploader's serial number. Names
would be simpler, but after `revoke` and `rekey` the name is valid while an upload under the old key is not. The
leader drops the member, lets a merge that has begun finish, and then writes to etcd. It writes even if nothing is
new, because only a write proves that it still leads.

**The operator tells every coordinator.** A revoked leader cannot be trusted to announce it. The followers cut it
off, elect another, and that one records the revocation. So the recording majority never includes the revoked replica.

**A server starts closed.** A stored copy of the set is not enough, since the disk may be empty or old. Until a
coordinator has passed the start gate, or an aggregator has a directive, requests wait for 5 s and are then refused.
Refusing at once would put every bank into backoff during a normal start. Coordinators are exempt, as they learn the
set from each other, and so is the operator's status request, which explains a waiting gate.

**etcd gets a CRL file** and the revoked member is removed. Without that, the member kept receiving the Raft log.

**Proofs are made on demand.** There were three options:

| option | verdict |
| --- | --- |
| A signature inside the record | It exists before the commit, so a failed commit leaves a valid signature on a round that never happened. It also expires or is revoked with its certificate, and old runs have none. |
| Sign the whole record afterwards | Shows every bank who else is in the cohort. |
| Sign a short statement after the commit, and never store it | Chosen. |

The statement has the job, the round, the digests of state, view and model, 8 bytes of hash for each contribution,
and the revoked serial numbers. It travels with messages that are sent anyway. For a cohort of 60 it has 1,238 bytes
with the certificate, and takes 0.15 ms to sign and 0.21 ms to verify.

**A serial number encodes its member and its issue time.** An entry of the list then covers the member's earlier certificates, whether
or not the registry has them (bugs/revoke-misses-readmission.md). The leader still decides by the number that an aggregator reports.

## What failed

The test that revokes the leader and readmits it with a new key timed out. The etcd client had loaded its
certificate once, at the start. Renewal had the same defect, which would have shown only after a year.

## Not solved

- Revocations carry a coordinator's signature, not the authority's. Whoever holds a coordinator's key can tell
  false ones to a member that has not heard of that key's revocation.
- A proof names the job and not the run. Between two runs with equal settings and authority, an aggregator could replay
  a committed round of the earlier one. The resulting upload names the wrong base state.
