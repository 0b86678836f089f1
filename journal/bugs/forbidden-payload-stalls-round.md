# A bank that raised `min_bank_count` stalled a round for three timeouts

**Found by.** The developers, as a cost of checking stored payloads against the present policy.

**Symptom.** The bank may neither send its stored payload nor replace it before it is stale. If the quorum needed that bank, the round waited for three attempts: six minutes by default.

**Fix.** Its `Decline` says so, and the aggregator reports that. While the quorum needs such a bank, an attempt lasts 3 s, as it does for a restarted bank whose payload may be held somewhere. The round goes on after about 10 s.

**Cost.** The other banks compute and upload again, as they did before. A hostile bank that the quorum needs can cause that every 10 s, as it could by restarting.

**Test.** `test_attempts_are_short_while_the_quorum_needs_a_bank_with_a_forbidden_payload`.
