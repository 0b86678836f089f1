# An `[approval]` table refused the masked first run

**Found by** an independent tester (a model), on 8324d74.

**Symptom.** With any `[approval]` table, even an empty one, a bank refused its bundle's run as "not masked". The advised `approve`
then allowed plain uploads for every later run named `default`.

**Cause.** The bank judged that run by the bundle's spec, whose stages default to plain, and not by the committed spec.

**First fix, incomplete.** `provisioned.masks_uploads` made the bundle's stages masked for the built-in models. Bundles of 8324d74 lack
that key, and with a custom model the answer depends on its size, so both still showed the bug.

**Fix.** Where the bundle cannot know, a following bank downloads the committed spec as for any other run (`client/bundle_spec.py`). Until
then the stages count as masked, and the check before each upload refuses a plain layout. A stored masked spec is never replaced by a
plain one. Computing the stages at the bank was rejected: it imports the custom model before the bank has approved the run.

The stages that `approve` stored under format 1 cannot be told from an intended approval. At a bank with a table they now cover only the
bundle's run, which may really be plain. `approvals.toml` has format 2.

**Cost.** One download of the spec for such a bundle. A client without `--follow` learns of a plain first run of the default algorithm at
its first round, and needs `unmasked_stages` in its table instead of `approve`.

**Tests.** `tests/client/test_approvals.py`: `test_bundles_run_is_judged_by_its_committed_stages`,
`test_run_that_was_committed_as_masked_never_becomes_plain`, `test_stages_approved_under_format_version_1_cover_only_the_bundles_run`.
