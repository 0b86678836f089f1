# The stop delivered a nearly initial model

**Found by.** Independent tester of the delivered model (a model).

**How it showed.** On five banks with 600 columns, some runs stopped near round 24 with an average precision (AP) of 0.02
to 0.03. The others reached 0.08 to 0.13.

**Cause.** With many irrelevant columns, the iterates are overconfident from about round 5 on. Their log-loss on the
held-out rows rose by up to 0.2 nats while AP kept rising. In one run it stayed above its initial value until the horizon,
although AP went from 0.017 to 0.094. So the first idea, to wait until the loss is past its peak, would not have been enough.

**Fix.** A bank reports the lowest loss over ten geometric mixtures of the predictions with those of a model without
features (`Likelihood.compute_tempered_loss`). In the three recorded runs with 600 columns, that loss had no such rise. On
18 generated consortia of 3 or 6 banks it followed the old one closely.

**Cost.** The stop no longer reacts to overconfidence alone.

**Test.** `test_run_with_many_irrelevant_columns_does_not_keep_an_early_model` and
`test_tempered_loss_rises_with_a_worse_ranking_but_not_with_overconfidence` in `tests/models/test_stopping_loss.py`.
