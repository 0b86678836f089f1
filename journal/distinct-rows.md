# Distinct rows from whole tables

## Problem
A bank drew a random window of one cached sample in each round: at most 64,000 fraud labels and 500,000 other rows of up to 80M. Windows overlap, and 46% of the
generated real-size banks have more fraud labels than that. A prototype had lost 0.010 average precision with a third of its rows. Every daily run also read the same sample.

## Roofline
Decoding costs 0.14 µs a row, and all rows must be decoded to find the frauds among them: 12 µs for a fraud label at a rate of 1.2%. Encoding a kept row costs 0.4 µs.
A whole table of 80M rows would be 6.4 GB of records and 45 s of CPU time, while ten banks share two cores and a run draws under 2% of it. So rows have to be prepared at the
rate at which they are used.

## Options
Distinct fraud labels and other rows after draws of 4,000 and 20,000, at a bank with 399,000 and 10.5M. The last row does not wait between pages.

| Design | 15 draws | 60 draws |
| --- | --- | --- |
| A random window | 37,700 and 227,000 | 63,400 and 470,000 |
| A cursor | 60,000 and 300,000 | 64,000 and 499,000 |
| **A cursor and pages** | 60,000 and 300,000 | **240,000 and 1,200,000** |

A page took 1.4 to 2.1 s of CPU time on a loaded machine, also at 80M rows. I did not measure either change's effect on average precision.

Designs that I rejected without building them:

- **A larger cache** costs its CPU time in the first minute, whether or not a run needs the rows.
- **Replacing the cache by the next sample.** The stopping rule, the null codes, the source model, the sketch of new fraud labels and the head all need a sample that stays the same.
  So the cache stays, and only training batches read pages.
- **Independent pages** would overlap: at 100,000 fraud labels, 64% of the first page is already in the cache. Instead each row has a fixed random position, each chunk remembers how far
  samples have taken it, and a page prefers the least used chunk of each stretch of the table.
- **Pages with both classes.** Legitimate rows run out first, and a page that also needs the next frauds decodes up to the whole table.
- **A position computed from the round number** needs no state, but a bank takes part in a tenth of the rounds, so its windows would overlap as before.
- **A cursor in the private state.** That state is kept only if the upload is applied. After a sum that was unmasked and then skipped, the next upload would repeat its batch.

## Privacy
No two sums may hold the same values of a bank. The cursor is in memory, advances with every computed upload, and starts each pass at a position from that round's secret.
After a restart it starts at new positions. It does not simply wrap around: a stratum of exactly two batches would then alternate between them forever. The rest of a pass that
does not fill a batch is dropped. Plain rounds have no cursor, because their payloads are a function of the seed.

## The vocabulary
It comes from round 1's cohort, which is 250 of 5,000 banks by default. With generated real-size banks, the values of three of 60, 120 and 240 banks cover 96.4%, 99.6% and 100.0% of the merchant
rows of 20 other banks. Further census rounds would have to keep up to 2M counts in the committed state, so I added none.

## Cost
Pages are built by the idle process, which then pauses for 50 times its CPU time. Ten banks thus use at most a tenth of two cores. A bank that trains faster repeats rows until the next page is there.
The in-process simulator has the cursor but no pages; the cache keeps a benchmark's extract whole.
