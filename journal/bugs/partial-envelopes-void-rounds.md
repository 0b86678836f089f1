# Two modified banks voided every masked round

**Found by** an independent tester (a model).

**Symptom.** One bank omitted the seeds for one follower, and another bank those for the other. Every round was committed empty, and no bank was rejected.

**Cause.** An honest bank omits a holder whose certificate is invalid, so each envelope was accepted once a majority had opened it. A release needs one majority that can open all of them.

**Fix.** The leader keeps the holders that can open every envelope of the round, and rejects an envelope that would leave no majority.

**Rejected.** Refusing every omission of a valid holder: that would reject honest banks whose clocks are ahead when a certificate expires.

**Cost.** None measurable.

**Test.** `tests/simulation/test_partial_envelopes.py`.
