# An index in proportion to the new rows

## Problem
A cache was keyed by one signature of all files. One appended day counted every row again and drew a new sample: 8 s at 80M rows, and 31 s at 1M rows of 430 columns.

## Options
- **One shuffled file for each part of the table,** never merged, touches only the new rows. But a batch then needs a read for each part and stratum, a year of daily files needs compaction,
  and the fallback to the previous rows needs garbage collection. Not built.
- **A sample that is a function of the table alone** must decode old row groups again whenever the sampling rate rises or other row groups are selected, as in a rolling window. Not built.
- **The previous cache as the store** was chosen. It has a catalog of its chunks, with their counts by stratum and their times by day, and the chunk and exact time of each record.
  An update drops the records of missing chunks, thins the others to the new rate, samples the new chunks at that rate, and shuffles. Every row keeps an equal probability.
  My first version thinned at random. Pages then repeated rows of the cache, because the dropped ones counted as used; now a record's position decides.

The price is a copy of the sample, and that the sample of a table above 16 MB depends on its history. Counts, ages and the table's digest do not. A rate cannot rise, so below 70% of its target
the table is sampled anew, from the known counts.

## Recognizing a chunk
An unchanged size, inode and change time identify a file without a read. A changed file is hashed, which the table's digest needs anyway. BLAKE3 can be finalized at any point, so the same pass
gives the digest of the file up to the end of each row group. That is the row group's key, with its types, its partition and the declared format. A single Parquet file that is written again with
more rows, or with revised labels at its end, thus keeps its earlier row groups for 0.7 s a gigabyte. A digest of each row group by itself would double that and help only if the boundaries survive a removal.

Equal bytes are not always equal rows: an appended `1.234.567` turns an earlier `1.125` into 1125. A file in which any value was read on such evidence is reused only whole.
A CSV file is one chunk, and each part that is appended to it is another. Its entry keeps the decimal marks and the running totals of the search for subtotals, but only if no reading so far has needed
a search of the file. Any error in a new part is settled by a read of the whole file, which also numbers the row. A test compares 96 pairs of a start and an ending with a new index.

## Results
CPU seconds on a shared machine with a load of 30 to 60, which was about half as fast as an idle one. Three runs of each, alternately.

| | 8324d74 | Now |
| --- | --- | --- |
| One more day at 80M rows | 8.3-8.6 | 0.4-0.6 |
| The same at 1M rows of 430 columns | 30-32 | 0.8 |
| The same, appended to a CSV file of 2.1M rows | A whole build | 0.4-0.5 |
| First index with Arrow's import, 2M to 80M rows | 1.5-2.4 | 1.0-1.4 |
| Complete index of 2.1M, 4.3M and 11M rows | 2.1-2.2, 3.3-3.4, 3.7-4.6 | 1.3-1.4, 2.2-2.3, 2.7-2.9 |
| The same at 80M rows | 7.9-9.1 | 5.8-6.2 |
| The same at 1M rows of 430 columns | 27-33 | 10-11 |
| The same for a CSV file of 2.1M rows | 19-21 | 11-12 |

## What each change to the build gains
| Change | Gain |
| --- | --- |
| Regular category values skip the four spellings | Encoding: 0.58 to 0.36 µs a row, and 11.8 to 8.1 µs with 430 columns, together with tiled stores |
| The masks of earlier spellings are a section of their own, omitted if it is zero | A record has 80 instead of 152 bytes |
| At most 300 MB of records, shuffled in memory | 430 columns: 1,082 to 198 MB; no bucket files |
| Row hashes in blocks, and duplicates found by `sort` instead of `argsort` | 430 columns: a peak of 482 instead of 771 MB. Both were 9-10% of a build. |
| The background process imports no pandas | 0.25 to 0.4 s, where it is installed |
| It tunes `malloc` as a client does | 2M rows of CSV: 414,000 to 28,000 page faults |
| Arrow uses that heap | First index: 0.20 to 0.09 s of system time and 30 MB less, in one run |
| Totals are searched in the first pass only, numbers are parsed once, and sums are tried only while a value is half of its column's total | The search was 41% of a CSV build, and is 28% of a shorter one |
| `check-data` counts distinct values instead of rows | With the first change, 15.8 to 7.6 s at 11M rows |

Batches of 25,000 instead of 52,000 rows gained nothing. `sys.modules["pandas"] = None` does not hide pandas from Arrow, whose compiled import returns that None.

## Roofline
A complete index must read every byte for the digest, decode the label and the source of every row, and decode 50 row groups or as many as hold 64,000 frauds. In profiles, Arrow's decoding and the digest
are half of the build at 80M rows. The first index is 35% decoding, and the imports before it take two thirds as long as it does.

In a run on 66 machines before these changes, the median round computed 0.31 s in seconds 10 to 20, 0.24 s in the next ten, and 0.20 s afterwards, although builds ran until second 66.
`SCHED_IDLE` ranks a process only within its scheduling group, so a bank in another session or control group competes with it as an equal. I left that: a group of the lowest weight would starve the build
on a machine that is always busy, and the head needs its result.

## Figures of the manual at f6df7e14

| Training table | First index, with Arrow's import | Complete index | After one more day | Peak memory |
| --- | --- | --- | --- | --- |
| 2M rows | 1.1-1.2 | 1.3-1.4 | | 250 MB |
| 80M rows | 1.0-1.4 | 5.8-6.2 | 0.4-0.6 | 260 MB |
| 1M rows of 430 columns | None | 10-11 | 0.8 | 480 MB |
| 2M rows as CSV | None | 11-12 | 0.4-0.5 | 200 MB |

A lower fraud rate makes the complete index decode more row groups. A page of a Parquet table takes about 2 s.
