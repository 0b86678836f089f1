# An aggregator kept the proof of a directive that it had ignored

**Found by.** An independent tester (a model), by reading. It was not shown on processes.

**Cause.** The proof was cached before the directive's epoch was checked. A deposed leader's proof could replace that of a retry, and honest banks would then mask under the old secret and be refused.

**Fix.** An overtaken directive only adds its revocations.

**Test.** `test_proof_of_a_deposed_leader_is_ignored`.
