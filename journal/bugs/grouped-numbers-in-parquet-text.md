# `12.501` in a text column of a Parquet file was read as a fraction

**Finder.** The developers.

**Symptom.** Amounts with thousands points were a thousand times too small if none ended in 0, as in a short file. The same CSV file was refused.

**Cause.** A table in memory cannot have a `table-format.json`, so it gets the benefit of the doubt. The code recognized it by its lack of a separator, which Parquet shares.

**Fix.** A Parquet file follows the rule of CSV: without evidence or a declaration it is refused, and the message names `decimal_mark`.

**Open.** A table in memory still reads such text as a fraction.

**Test.** `test_three_decimals_in_parquet_text_are_refused`.
