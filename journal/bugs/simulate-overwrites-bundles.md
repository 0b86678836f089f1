# `simulate --output` overwrote a deployment's bundles

Found by the independent tester of the operator's tools (a model).

**Symptom.** `simulate --output` on the output directory of `provision` exited 0 and replaced the bundles.

**Cause.** `RunDirectory.read_manifest` looked for only four of the paths that a run writes, and not for `authority/` or `bundles/`.

**Fix.** A directory without a manifest is refused if it has anything at a path that a run writes. The check comes before the lock
file, so the directory stays unchanged.

**Test.** `test_simulate_leaves_a_provisioned_directory_unchanged` in `tests/lifecycle/test_stored_files.py`.
