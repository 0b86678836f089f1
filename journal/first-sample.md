# Contributing before the table is indexed

## Problem
Indexing 80M rows took 30 s of CPU time before a bank asked for work. The first training round is due 20 s after a cold launch, and ten banks
may share two vCPUs, which leaves each about one second.

## Roofline
Arrow decodes a row group of 100,000 rows and 19 columns in 14 ms. Converting, hashing, shuffling and writing cost about 1 µs for each kept
row. One second therefore buys about 1.3M decoded rows and 250,000 records, after Arrow's import. At a fraud rate of 0.2% that is 2,500 frauds,
about one round's worth, so the first sample cannot also be the last.

## Options
CPU time on one core of a loaded machine, without imports; single runs, before the last two cuts below.

| Table | First index | Complete index | Estimated / true frauds |
| --- | --- | --- | --- |
| Parquet, 20M rows, 200 row groups | 0.66 s | 5.9 s | 1.005 |
| Parquet, 6M rows, one row group | 0.69 s | 3.0 s | 0.985 |
| CSV, 2M rows | 0.60 s | 6.2 s | 0.978 |
| CSV with quoted text, 2M rows | 1.3 s | 15.6 s | 0.977 |

docs/data.md has the figures for 80M rows and for ten banks together.

- **The first rows** are the cheapest sample, but hold one period, and no fraud if the table is sorted by label. They remain the only choice
  within one row group or one CSV file, where a seek could land inside quotes. If they lack a class, the complete index is built at once.
- **Row groups spread over the table** were chosen. Row groups are first divided by their partition and by the minimum and maximum of the label and the
  source, so a table that is sorted or partitioned by either gives the right estimate. One is drawn from each interval, since a fixed stride
  could always hit a Sunday. A side effect that I had not planned: a label of 7 makes its row group a kind of its own, so it is refused at once.
- **A continuously growing index** would need appendable shuffled strata, and would have a different content at every moment. Two stages give two
  files, each a function of the table.

## The background build
It is a process under `SCHED_IDLE`. An idle thread could be descheduled while it holds the interpreter lock, and so stall a round. While ten builds ran on two cores, a
draw took 4.8-6.8 ms, against 3.8-7.1 ms without them. Nothing waits for a lock that the build holds, because a busy machine can starve it.

It reads every label and source, and every column whose type admits an invalid value, so counts are exact and bad input is still refused with
its row. The other columns are decoded only in as many row groups as fill the index, and in at least 50. A corrupt page in another row group is found
only by `check-data`; it is not trained on either.

Idle priority is not free. On separate 2-vCPU machines with ten banks each, rounds computed 1.3-1.8 times slower until the builds ended, 26-88 s after the launch:
the builds took the sibling hyperthread and wrote 1.3 GB. So I cut the work. That run has not been repeated for these figures.

| Change | Table | CPU time |
| --- | --- | --- |
| Sources read as dictionaries, and 150,000 instead of 250,000 frauds (not measured apart) | 20M rows | 7.1 to 5.9 s |
| Integer labels and source dictionaries skip the conversion to text, and batches are larger | 80M rows | 9.5 to 5.3 s |
| 64,000 frauds and 500,000 other rows instead of 150,000 and 1M | 80M rows | 5.3 to 3.6-4.2 s |

A bank draws about 2,500 frauds and 20,000 other rows in a round, so those limits last for 25 of its rounds before rows must repeat.

## Reproducibility
The round at which a bank switches depends on timing. Switching at a fixed round would be reproducible, but a bank would have to wait or abstain
there, which is the delay that this removes. A cluster's cohorts depend on timing anyway. So tables under 24M values, the simulator and the
benchmarks use only the complete index, and a client logs each switch. I did not measure what the first index or the lower limits cost in quality.

## Noticing changes
Size missed corrected labels. A digest of the Parquet footer would miss two swapped labels, and sampled blocks would miss most edits of a CSV file.
Only a digest of every byte is right, and 1.7 GB does not fit the second. So sizes, inodes and ctimes say that a table may have changed, and the
digest, which the complete index computes, says whether it has. A large table that is touched before any digest exists counts as changed.

A rewrite during a run used to end the client with the exit code that systemd does not restart. The cache is a full copy of what training needs,
so the client now keeps using it, and the same background build replaces it.
