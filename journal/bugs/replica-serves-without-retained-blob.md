# A restarted replica served without a blob whose only holder had just become unreachable

**Found by.** A lead from reading the code (a model), reproduced in the consensus simulation.

**How it showed.** A seed had lost one of the two copies of a state, and the other holder stopped after its promise. The seed
served without the state. Until maintenance fetched it, the loss of one more disk would have lost it.

**Cause.** The replica asked only the peers that were reachable at one instant after the gate.

**Fix.** It gives up on a blob only when the peers that lack it form a recovery quorum with it.

**Test.** `test_seed_does_not_serve_without_a_blob_whose_only_holder_has_become_unreachable` in
`tests/simulation/test_damaged_disks.py`.
