# `revoke` missed certificates that a restored registry lacks

**Found by.** Independent testers of the operator's tools (models), four times: revoke-after-authority-restore.md,
revoke-misses-installed-renewal.md, revoke-misses-unseen-key.md and this case.

**Symptom.** The provisioned directory was restored from before a member's revocation and readmission. A second `revoke` succeeded, and the
readmitted certificate stayed valid.

**Cause.** A revocation listed single serial numbers, which only the registry knew, and a restore rolls the registry back.

**What failed.** Each earlier fix guessed more of the missing numbers.

| attempt | still missed |
| --- | --- |
| Ask the servers which certificates the member has presented | `--offline`; a member that has not connected since their start |
| Revoke the next four renewals too | The fifth; any readmission |
| Put a random marker into each revocation, and give the readmission the next number | A backup from before the marker |

**Fix.** The one thing that a restore does not roll back is the clock. A serial number now has 28 bits of the name's digest, the second at which
the key was first certified, and 4 bits that count renewals (`serial_numbers.py`). `revoke` adds the highest number of the present
second, and an entry covers every lower number of its member. The three guesses above, and `GET /v1/certificates`, are deleted.

| option | verdict |
| --- | --- |
| A second field of (name, time) pairs in files, etcd keys, directives, reports and proofs | Changes five formats, and reports would need each certificate's issue time. |
| The cutoff as a number in the existing list | Chosen. No format changes, and earlier banks and aggregators pass it on. |
| Let the leader turn a cutoff into the numbers that aggregators report | A dishonest aggregator could pair a revoked name with another member's number. The leader applies the rule itself instead. |
| Give a renewal the present time | `renew` from a restored registry would readmit a revoked key. A renewal adds 1 instead. |

Earlier releases drew numbers below 2**63, and encoded ones have bit 63 set. An earlier entry revokes itself, as before. An earlier
certificate is older than every cutoff of its name. The list still names each registered certificate too, for etcd and for processes of
earlier releases.

**Cost.** `rekey` waits for the next second if it follows another change of that member within one. A revocation adds one number instead of
five to ten. Two names share a digest with probability 4e-9; one revocation among 5,000 members also hits another with probability 2e-5, and
`provision` then lists that member as revoked.

**Limits.** After a restore, the operator's clock must not be behind the time of the missing `rekey`. Without a restore, the registry keeps
the order even if the clock is set back. A 16th renewal carries into the seconds. Coordinators of earlier releases refuse the new
entries as malformed, so they must be upgraded before `revoke`.

**Tests.** `tests/test_serial_numbers.py`, `tests/protocol/test_cutoffs.py`, `test_revocation_covers_a_readmission_that_only_the_holder_knows` and its neighbours in
`tests/provisioning/test_key_changes.py`, and the first two tests of `tests/provisioning/test_restored_revocations.py`.

**The clock, tried again.** With a restored registry, `revoke` cannot know the time of the missing `rekey`, so any finite cutoff can be too low, and an infinite one ends the name for good.
A margin only moves the problem, since a readmission must lie above it. A complete fix needs another scheme: a revocation names a member and a random number, and covers every certificate that does not list
that number. That changes the certificates and five formats, for a fault that needs a restore, a lost `rekey` and a wrong clock together. It is not built.
