# A restarted bank went back to the rounds of restored coordinators

**Found by.** A lead from reading the code, reproduced on real processes by the developer of the protocol (a model).

**Symptom.** Five banks with cohorts of two were stopped after round 15, and the coordinator was restored to round 6.
A bank that had prefetched round 15 then took rounds 6, 7, 8 and so on. `audit` reported "received round 6 after round 15".

**Cause.** The progress was stored only with a payload, because the next catch-up would supply every later round. Restored
coordinators cannot. Rounds that came as a prefetch, an outcome or a declined assignment were forgotten at each restart.

**Fix.** The client stores its progress at each new signed round, before it logs or uses that round. `CatchUp` now has
the proof of its round too. Without one, that round is not stored: a false number, or that of another run, would block the bank for good.

**Wrong guess.** The first script started a bank into a stalled run. That bank got an assignment at once, and stored the round with its payload.

**Cost.** One more write of `progress.bin` for each round that a bank sees. It is synced in the background.

**Limit.** If the bank's disk is lost or rolled back as well, nobody has a record of the later rounds.

**Test.** `test_signed_round_is_stored_although_no_payload_follows` in `tests/client/test_worker.py`.
