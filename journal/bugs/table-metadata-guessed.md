# The id, the time and the text format of a table were guessed

**Symptoms.** After a lost cache, another column could become the id, and trained rows were held out. A subtotal with an unknown label was a
transaction. `A\\B` and `A\B` were two merchants. `12.500` between commas was always a fraction. Each earlier fix had added a rule on the bytes,
but the bytes are ambiguous.

**Fix.** The consortium declares `id` and `time` in the schema, and each bank its format in `table-format.json`. The format is part of a snapshot's
signature and digest, so a corrected declaration rebuilds the cache. Unset fields are not encoded, so stored digests stay valid.

| Decision | Alternative | Why |
| --- | --- | --- |
| The declared id alone selects the held-out rows | The features, with the id for equal ones | A corrected amount, or a fifth equal row, moved a row. |
| A warm start from a model without `id` keeps the split by features | Refuse it; or switch | A switch would hold out rows of which the parent has fitted 90%. |
| The format belongs to a directory | To the schema; or to a table | Banks differ, and daily scoring files have new names. |
| Undeclared, a column with a value such as `12.500` needs a proof of the decimal point | Also for `1.125` | My first version refused an existing test's clean file of `1.125` and `3`. Shortest-form writers never end a fraction in 0, and a tenth or more of grouped numbers do. |
| Undeclared, a value whose backslashes are all doubled is an error | Any `\\` | `\\host\share` has a single one, so it was not escaped. |
| Own handling of backslash escapes | Arrow's `escape_char` | It escapes any character, so `\N` would become the category `N`. Not tried. |
| The newest time ignores up to 1% of the rows after a gap | The maximum | One mistyped year would make every label look final. |

Of 149 rewritten forms of two small CSV files, one form was misread silently: a spreadsheet's day number as the declared time was taken for
seconds. Small numbers that span less than a day are now refused.

**Searching for subtotals once for each snapshot.** Indexing 300,000 CSV rows took 4.3, 3.4 and 5.1 s of CPU time instead of 5.6, 4.3 and 5.5 s,
alternately on a loaded machine, with equal records.

**Limits.** Without `id`, a lost cache can still change the guessed column, and a subtotal whose cells all look like a purchase is read. Both are
expected failures.

**Later: `1.125` needs a proof too.** The exception for fractions that never end in 0 read `12.501` and `7.342` as fractions. It mattered only
for short files: `n` distinct values avoid a final 0 with probability 0.9^n, under either reading. A comma-separated file now needs the same proof as
one with tabs. That refuses a clean file whose only fractions have three decimals. Text in Parquet and in memory keeps the exception, because
a table in memory has no declaration, and a single row of it must not fail where its batch is read.

**Later: dates and misspelled keys.** In 191 rewritten forms of a table, a schema, a `run.toml` and a file of scores, the reader refused four spellings of
dates, and offered no way to declare them. `time_formats` now does. Guessing the order from a day above 12 was rejected, since a daily file has
one date. A format must give back an example date, which refuses two contradicting orders and a missing year. The schema ignored every unknown key, so
`label_delay` silently turned the delay off. A key that resembles an absent one is now an error; other keys stay allowed as comments.

**Tests.** `tests/data/test_declared_formats.py`, `test_held_out_ids.py`, `test_subtotal_sums.py` and `test_ages.py`.
