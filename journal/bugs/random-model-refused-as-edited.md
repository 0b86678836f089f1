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

**Cost.** A model that draws random numbers runs each forward pass twice. If it stays random, only its sizes are checked for edits.
A run of such a model that e486f15 began has stored random scores, and is still refused.

**Tests.** `test_functional_dropout_has_no_effect` in `tests/models/test_pytorch_adapter.py`, and
`test_unedited_model_that_draws_random_numbers_is_accepted` in `tests/training/test_custom_models.py`.
