# A restore readmitted a revoked bank

**Found by.** The independent tester of backup and restore (a model).

**Symptom.** All replicas were restored from a backup older than a revocation, and one aggregator started with an
empty state directory. The revoked bank was merged in 40 of 40 rounds, although the other aggregator still had the
revocation on disk.

**Cause.** Revocations flowed only from the leader outwards. A new epoch united the replicated list with the leader's
own, and ignored what aggregators and followers knew.

**Fix.** An aggregator stores the proof with the most revocations in `revocation-proof.bin`. It posts that proof to
every coordinator when it starts, and whenever the leader's proof lacks a serial. A coordinator posts the serials of
its bundle and state directory when it starts.

Rejected: plain serials in an aggregator's report, which would let one aggregator revoke every member for good. A
coordinator signs the proof, so an aggregator can only return what a coordinator once said. A replica that has not
caught up refuses a peer's serials, because that peer may itself be revoked.

revocation-lost-in-next-run.md narrows the next limit.

Limit: if every server has lost its state, only the operator's directory knows the revocation, and no process reads
that. docs/recovery.md therefore says to copy `revoked.json` to the coordinators before a restore. Cost: one small
file at each aggregator, and one request per coordinator at each start of a server that knows a revocation.

**Test.** `test_restore_keeps_a_revocation_that_one_server_knows` in
`tests/provisioning/test_restored_revocations.py`.

**Second check.** An independent tester of revocation (a model) saw the revoked bank get an assignment in 4 of 8 restores
in which only a follower knew. The future leader had refused that follower's report while it was catching up, and led
before the retry. It now holds the report for up to 5 s. That narrows the race, and has no test of its own: a server that
starts late still reports late.
