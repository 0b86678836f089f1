# The ONNX graph took `CAFÉ` for another category than `café`

**Finder.** The developers.

**Symptom.** A service that passed raw text got the score of an unknown category for upper-case letters outside ASCII, and for combining accents.

**Cause.** The graph folded only A-Z. `StringNormalizer` needs a locale that many containers lack, and composes nothing.

**Fix.** ONNX Runtime's `Tokenizer` splits a text into characters. One table replaces each as `unify_spelling` does, and a loop joins them and composes accents by a second table.
Only texts with such a character take this path. ONNX Runtime 1.18.0 gives the same scores.

**What failed.** The first version crashed `check_model` of onnx 1.17, the lowest supported release, and was reverted. A graph of two nodes shows why: onnx knows no type for the output of `Tokenizer`,
and 1.17 ends with a segmentation fault if `LabelEncoder` has such an input. A `Cast` between them gives the type.

**Cost.** 30 kB in `model.onnx`, and 8 ms in a process's first export.

**Open.** Time zones and exponents need arithmetic on text. Scripts outside the tables' ranges, such as decomposed Hangul, and accents in an unusual order stay as they are.

**Test.** `test_letters_outside_ascii_get_the_hashes_of_training`.
