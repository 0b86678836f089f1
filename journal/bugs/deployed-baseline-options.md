# A deployment trained the baselines with other options than `simulate`

Found by the independent tester of scaling (a model).

**Symptom.** Deployed `fedadam` reached an average precision of 0.12, against 0.24 in `simulate`. `fedadam-finetune` never fine-tuned.

**Cause.** Only `simulate` filled in the options that depend on the numbers of banks and rounds.

**Fix.** `provision` fills them in too; the tester's cases now give 0.241 against 0.240, and 0.276 against 0.279. The options are part of
the job digest, so computing them again would break a run that is extended or gains a bank. A repeated `provision` therefore keeps those
of the previous bundles, and the audit reads them from round 0.

**Follow-up.** An independent tester of upgrades (a model) lowered `rounds.count` from 200 to 40 before any start, and the bundles kept
`pretraining_rounds = 180`. `provision` cannot know whether a run has started, so it now refuses that, and names both values.

**Limit.** A stored deployment keeps the options that it began with.

**Test.** `tests/provisioning/test_implicit_settings.py`.
