# After a rollback within one run, `export` gave the withdrawn version

**Found by** an independent tester (a model), in code that had not been released.

**Symptom.** One run had two versions, by an extension. After `model rollback`, a bank's `export` and `explain` used the later one: 90% of the
scores differed from those of `current` by over 10%.

**Cause.** The default was the run of the current version, and then that run's latest round.

**Fix.** The default is the version itself: the stored model if it has the version's digest, or else a download by that digest. An
aggregator now answers a `BlobRequest` that opens a connection, since a `Join` would replace the session of the running client.

**Test.** `tests/client/test_following.py::test_export_gives_the_current_version_of_a_run_that_has_a_later_one`.
