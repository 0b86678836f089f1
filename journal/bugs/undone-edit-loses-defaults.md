# An undone edit of `[training]` gave the bundles today's defaults

**Found by.** The project lead (a model), as a lead from category-key-deleted-by-provision.md.

**Symptom.** An operator provisioned another seed by mistake, and then the original file. The bundles had another job digest than
the running run if that had begun under 8a9433c, or was a baseline that had since been extended or had gained a bank.

**Cause.** The operator's bundle was the only record of the implicit settings, and the mistaken command overwrote it.

**Fix.** `authority/runs.json` lists the settings of every provisioned run. A file that differs from one of them only by what
`provision` fills in gets that run's settings. Each entry names the options that the operator set, so that deleting an option
restores its implicit value. The operator's bundle is recorded before it is overwritten, which covers earlier releases and a
restored authority.

**Cost.** A third run with exactly the first one's file also gets the first one's defaults. `provision` says so, and another seed avoids it.

**Tests.** `test_undone_edit_restores_the_implicit_settings` in `tests/provisioning/test_implicit_settings.py`, and
`test_undone_edit_in_the_first_provision_keeps_the_earlier_defaults` in `tests/lifecycle/test_upgrade_from_8a9433c.py`.
