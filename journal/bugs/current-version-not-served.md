# A bank could not export the current version after 16 later runs

**Found by.** An independent tester (a model).

**Symptom.** `export --run` and `explain --run` failed with "the coordinators list no run".

**Cause.** A bank deletes a run's model once it is installed, and an aggregator looked for an ended run only among the catalog's latest 16.

**Fix.** It also looks among the catalog's versions.

**Test.** `tests/aggregator/test_model_requests.py`.
