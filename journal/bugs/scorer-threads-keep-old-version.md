# A shared scorer could stay on a version that was rolled back (fixed)

**Symptom.** Found by reading, and reproduced with a delayed load. One thread began to load a new version, `current` was switched back, and a second thread loaded that.
The first thread finished last, and the scorer kept its version until the next switch.

**Cause.** The file's signature and the loaded model were assigned separately, without a lock.

**Fix.** One thread loads at a time, and records the signature afterwards. Calls in other threads wait for that load, about 0.1 s, so each call uses the export that is current.
