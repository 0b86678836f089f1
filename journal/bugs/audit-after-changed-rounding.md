# The audit could not recompute rounds of bf1bf5d

**Found by.** An independent tester of upgrades (a model).

**Symptom.** A run with retained payloads that bf1bf5d audits with exit status 0 gave 3: up to half of its rounds had another state.

**Cause.** The Student-t prior of the category effects made a table's precision a float32 vector, also where that prior is off. Its product
with the prior's scale was then rounded differently, which changed the last bit of some table rows.

**Fix.** Without that prior, the precision stays a Python float. Two runs of bf1bf5d, with 14 and 30 rounds and both kinds of head, are
recomputed again.

**No test.** A replay needs the leader's NumPy version and processor type, so a stored fixture cannot check it.
