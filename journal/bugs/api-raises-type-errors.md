# The Python API raised bare `TypeError`s

**Symptom.** A `Path` as `warm_start`, a NumPy integer as a count, or a dict as a table of settings ended `simulate` with a `TypeError` or
`AttributeError` from msgspec.

**Cause.** A struct's constructor checks no types. The settings were serialized and compared before anything had validated them.

**Fix.** `struct_fields.convert_fields` converts each field in `__post_init__`, before the range checks, and every function of
`fallowmere.api` converts its arguments. Paths and NumPy scalars become text and numbers. Anything else raises `SettingError`, which is both
an `InputError` and the `ValueError` that constructors raised before.

**Rejected.** Converting only in `simulate`: `TrainingSettings(local_steps="3")` fails in its own range check, before any call.

**Cost.** Constructing or decoding `TrainingSettings` takes 0.11 ms.

**Test.** `tests/test_api.py`.
