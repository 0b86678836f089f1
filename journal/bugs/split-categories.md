# One category was two

A known limit of 9d71605, shown by unseen cases of earlier table fixes.

**Symptom.** A Parquet UUID and its text, `Shop 1` with a no-break space, and `CAFÉ` beside `café` were different categories,
without a warning.

**Cause.** The canonical text only trimmed, composed accents and folded A-Z.

**Fix.** `data/spellings.py` unifies inner spaces, compatibility forms, typographic quotes and dashes, the case of all letters, UUIDs,
grouped numbers and times. A stored model knows only the hashes of the spellings that it was trained on, so the step applies only to
a scaling with `encoding_version`. A cache record holds both hashes, because a client indexes before it has the scaling.

**Cost.** A cache record grows by 4 bytes for each categorical column and for the source. Export format 3.

**Tests.** `tests/data/test_unified_spellings.py`, and `test_model_reads_the_spellings_that_it_was_trained_on` in
`tests/training/test_encodings.py`.
