# A UTF-8 file was read in the declared 8-bit encoding

**Symptom.** `table-format.json` applies to a whole directory. With `cp1252` declared, one UTF-8 file among the tables gave `cafÃ©`,
which is another category than `café`, without a message.

**Cause.** Nearly every byte sequence is valid in an 8-bit encoding, so decoding cannot fail.

**Fix.** At the first character beyond ASCII, the file's bytes are decoded as UTF-8. If all of them are valid, the file is refused. A file in the
declared encoding ends that pass at its first accented letter.

**Rejected.** Testing each block alone: `ß«` in cp1252 is valid UTF-8, so one such pair in an otherwise ASCII block would refuse a right file.
Reading the file as UTF-8 would be a guess against the bank's declaration.

**Tests.** `test_utf_8_under_another_declared_encoding_is_refused` and its control, in `tests/data/test_declared_formats.py`.
