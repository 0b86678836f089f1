# A bank's start, and the serial parts of a local run

## Problem

Ten banks on two cores took 17 s to the third round, with both cores busy. A CPU second at each bank is five seconds of the job.

## Imports

CPU seconds to import the client with compiled bytecode, four alternating runs on a busy machine:

| | Seconds | MB |
| --- | --- | --- |
| Before | 1.45-1.54 | 153 |
| Without pandas, garbage collections and BLAS threads | 0.83-0.98 | 121 |

pyarrow imports pandas at its first array if it is installed, which took about 0.35 s of that gain. `sys.modules["pandas"] = None` does not stop it:
its compiled import takes None for the module. A finder that raises does, and `to_pandas` still works afterwards.

Of the rest, 0.26 s are this package, 0.15 s aiohttp, which loads the system's certificates twice, 0.11 s pyarrow and 0.09 s NumPy.
Without bytecode files, each process takes 0.55 s more.

A client that waits for its servers uses 0.5% of a core, so I left that alone.

## Between rounds

- A bank inflated the unchanged vocabulary again for each use of a view. It now keeps unchanged arrays until it has been idle for 5 s.
  That was 3% of the samples of a profile of 40 banks.
- The check of the columns sorted the vocabulary for each column: 2% of those samples. It now uses the vocabulary's index.
- An idle bank returns its heap to the kernel. Its next round then has 3,600 page faults, which take 12 ms on this virtual machine. I kept that:
  600 processes would otherwise hold 8 GB more.

## `simulate`

The launcher hashed every table, and later evaluated every bank's scores, on one thread: 4 s for 600 tables of 3 MB, and 15 ms for a bank's scores.
Both now use a thread for each core. The launcher and the fork server each imported matplotlib, 0.5 s in turn, which only the report needs.

With 40 banks of 550,000 rows on average, a bank costs about 0.7 CPU seconds for its index, 1 s for its start and its idle time, and 0.85 s for its head and
its scores. Extrapolated to 600 banks and 150 rounds of 0.13 s at 66 banks, that is 2,800 CPU seconds without the servers: 88 s on 32 cores, of a goal of 60.
