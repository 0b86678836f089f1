# An unedited custom model with functional dropout was refused

**Found by.** An independent tester of the model (a model). The fix in edited-custom-model.md caused it.

**Symptom.** A PyTorch model that calls `nn.functional.dropout(x, 0.1)` trained, but `simulate` and `export` then said that it
"computes other scores". 9d71605 accepted it.

**Cause.** That function ignores evaluation mode, so dropout was active in training and in scoring, contrary to the documentation.
The probe assumed that a model's scores repeat.

**Fix.** If a forward pass has advanced PyTorch's generator, the adapter repeats it with the dropout functions as the identity.
A model that is random in another way stores no probe: round 0 evaluates the probe twice.

**Rejected.** Seeding the generator in the probe would leave dropout in the predictions. Skipping the comparison whenever the present
code is random would accept an edit that adds noise.

## Attention dropout stayed active

**Symptom.** With `dropout_p` in `scaled_dot_product_attention`, 96% of the scores differed between two runs of `predict`.

**Cause.** The list of functions was incomplete, and a model that stayed random was accepted silently. A list can never be complete.

**Fix.** The list also has the attention functions, `rrelu` and `torch.dropout` with its relatives. Any model whose probe does not repeat
in 17 evaluations is refused, in training and in scoring, whichever generator it uses. So every model that runs has a probe, and a run or
an export without one gets it with its next round or `export`.

**Cost.** A model that draws random numbers runs each forward pass twice. The probe takes 51 forward passes of 16 rows in each process.
A model that adds noise outside training no longer runs until its code tests `self.training`.

**Tests.** `test_functional_dropout_has_no_effect` in `tests/models/test_pytorch_adapter.py`, and
`test_random_model_neither_trains_nor_scores` in `tests/training/test_custom_models.py`.
