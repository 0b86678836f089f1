# Reading every row, and every value one way

## Problem
Arrow's CSV reader accepts any quoting. One `"TV 55\""` in every thousand rows, which is Spark's default, merged half of the rows into cells
without an error. A decimal mark that was guessed from all cells of 200 lines turned `"12,500"` into 12.5. Padded text and ids such as `17.00` were other
categories, and took average precision from 0.67 to 0.05.

## DuckDB's reader
DuckDB 2.0.1 with `all_varchar` and its own dialect detection, on files of 100,000 rows:

| File | DuckDB | Now |
| --- | --- | --- |
| Backslash-escaped quotes, from the start or late | Right | Right |
| An opening quote that never closes | Right row count | Refused |
| A lone `"` as a cell in every 1,000th row | **50,000 rows, no error** | Refused |
| A correctly doubled quote, first at row 90,000 | Refused | Right |
| A title line with as many cells as the header | Taken as the header | Right |
| Blank rows, or a separator after the header | One column | Right |
| Mixed line endings | Refused | Right |

For 1M rows of 19 columns, DuckDB took 1.6 s and 241 MB, Arrow 0.6 s and 116 MB, and Python's strict `csv` module 5.7 s and 125 MB. The `csv` module loses the
same 50,000 rows, since that file is valid by RFC 4180. DuckDB would need our header search and our check for enclosed rows all the same, and adds 66 MB
to every bank's installation. So Arrow stays.

A block that contains a quote is now matched against the grammar of a row before Arrow parses it. A row that is valid only with backslash escapes is
rewritten. That is decided row by row, so no sample can be wrong about it. A cell that holds the end of its own row and the start of the next is refused. Files
without quotes pay nothing; quoted text takes 2.5 times as long to index ([first-sample.md](first-sample.md)).

## Numbers
Most values prove their own decimal mark. Only one to three digits, a mark and exactly three digits do not, and those are read only on evidence from the schema's
columns. My first rule trusted any other column, but a category `3,17` in a comma-separated file is no evidence of a decimal comma.

## Categories
There is one canonical spelling for all formats. `12e45` is left alone, because hexadecimal ids look like that. Float ids beyond the mantissa are refused: their
digits are gone, and no spelling brings them back. Of 74 re-saved variants of a sample, four were read differently without an error. One was a fault (ids grouped
with spaces), one is a date serial, which the comparison of columns reports, and two are other codes (`review.`, full-width letters).

The price is that a few Parquet strings hash differently than in release 0.1.0, such as a version code `2.0`. Keeping the old spelling for old exports would have kept
the fault in them. Binary UUIDs and booleans keep their spelling, because changing it would alter the scores of old exports on clean input.

The ONNX graph cannot do this normalization, so the documented path calls the same function as `predict`.

## Table formats
Delta Lake's log is JSON and Parquet, and replaying it takes 50 lines. Refusing it would have broken append-only tables, which were read correctly. Iceberg and Hudi need
Avro, a catalogue or merges of delete files, so they are recognized and refused.

## Lowest versions
Running the tests on the lowest declared versions found more than the known crash on safetensors 0.5:

| Version | Failure |
| --- | --- |
| NumPy 2.1.0 | Threads other than the main one use the old promotion rules, so a float64 product became float32 and sums lost their low bits |
| aiohttp 3.14.0 | A connection without a request was never closed |
| msgspec 0.19 | `DecodeError` escaped a handler of `ValueError` |

Those lower bounds were raised, and CI now installs the lowest versions and runs the tests that use them.
