# `pause` and `revoke` waited for a merge that hung

**Found by** a reviewer (a model).

**Symptom.** With one run's merge hung, its `pause` and every `revoke` timed out until that run was cancelled.

**Cause.** Both waited for the commit, so that no stored seal would outlive them.

**Fix.** A stored seal is judged at each resume by now, so they wait for 5 s only, and then for a commit that is being written. A pause then stops the run. A revocation leaves a merge alone that has no revoked member.
Otherwise it has the run loaded again, which collects a plain round anew and abandons the seal of a masked one.

**Rejected.** No wait at all: most revocations during a merge would cost an empty record.

**Cost.** A merge of over 5 s is computed again after a pause. The thread of a hung merge stays.

**Test.** `tests/simulation/test_hung_merges.py`.
