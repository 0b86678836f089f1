# `export` gave the first run's model after a retraining (fixed)

**Symptom.** A tester followed docs/evaluation.md after a retraining: `export BUNDLE_DIR --output today`. The export was version 1, with an average
precision of 0.33 where the current version had 0.41. Nothing said so, because both runs ended with round 24. `explain` did the same. The steps for
starting over would have kept that model as the warm start, and deleted the later ones.

**Cause.** The default run was that of `run.toml`, from the time when a deployment had one run.

| place | fix |
| --- | --- |
| A following bank | The default is the run of the current version in its latest catalog, so it follows a rollback too. |
| A coordinator | Its commit log does not say which version is current, and the running replica locks the database that does. With several runs of the name, `--run` is required. The latest run was rejected as a default, because it may have lost its comparison or been rolled back. |
| A `RUN_DIR` | Unchanged: the first run is the one that its `summary.json` describes. |

`export` now prints the run's id.
