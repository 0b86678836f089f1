# A restored authority named the earlier category key

**Found by** an independent tester (a model), from the code.

**Symptom.** The authority was restored from before `--new-category-key`, beside the present bundles. The next `provision` put the earlier key back, or named it in a run whose bundles had the new one.

**Cause.** The certificates, the revocations and the latest run were recovered from the bundles, but not the key's fingerprint.

**Fix.** If the bundles have the key that their own run names, and the authority has another, the bundles win.

**Limit.** Bundles whose keys were all deleted show nothing, so the next run names the earlier key.

**Cost.** None.

**Test.** `test_restored_authority_keeps_the_category_key_of_the_bundles`.
