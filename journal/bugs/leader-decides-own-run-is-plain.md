# The leader decided whether a bundle's own run was masked

**Symptom.** A bank without an `[approval]` table uploaded plain values whenever a layout of its bundle's run said so. One coordinator could read an upload.
A bank with an empty table refused its own masked run, because the bundle's spec listed every stage as plain.

**Cause.** A bundle could not tell a new run from one that an earlier release had begun unmasked, so the bank allowed both.

**Fix.** `provision` knows: a run that is not in its registry is new. It records `masks_uploads` there and in the bundles. `provision` imports no custom model,
so the bank applies the size rule itself, and only when it is asked for a plain round.

**Rejected, not built.** Refusing plain rounds after the first masked one: the leader chooses the first one too, and a lost disk forgets it.

**Limit.** Runs that are already in a registry keep the old behavior, since it does not say which release began them.

**Test.** `tests/client/test_masked_uploads.py`.
