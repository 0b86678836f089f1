# "The table is complete" was guessed from clocks

**Cause.** A table counted as complete once its ctime was 5 s behind `time.time()`. That compared the file server's clock with the client's, and
took any longer pause for the end. It was implemented twice, in the indexer and for the test table, and `simulate` and `predict` used neither.
"The files of that moment" was a ctime limit, passed through eight modules. Nothing was checked between the read and the publication.

**Fix.** `TableSnapshot` is a fixed list of files. `TableWatcher` alone decides whether one is complete, and `read_complete_tables` verifies it
after the result exists. docs/data.md has the rules. `client/stable_table.py`, the indexer's debounce, `max_ctime_ns` and the completion of a
first index by its ctime are deleted.

Each line is one run of real processes on 3 generated banks, beside one of bf1bf5d. Each writer needs only the named change. The validation tables
were sorted with their frauds first, and 199 rows existed at the start. The test table has 99 frauds in 28,496 rows.

| Writer | bf1bf5d | Now | Change |
| --- | --- | --- | --- |
| Appends to `test.csv` every 2 s; the client's `time.time` is 30 s ahead | 204 scores, exit 0 | 28,496 scores | The 5 s are observed on the monotonic clock |
| Pauses for 45 s with the file open | Head stored 37 s before the last write; 1,435 frauds predicted | 6 s after it; 102 | A file that is open for writing is not complete |
| Pauses for 45 s with the file closed, and uses `validation.complete` | 38 s before it; 2,081 | 1 s after it; 98 | The marker |
| The same without a marker; the client is started again afterwards | The head stays; 1,635 | It is fitted again; 102 | An append that ends within 5 minutes supersedes the head |
| Appends every second for 120 s under `simulate` | 1,351-1,877 in earlier runs | 100 | `simulate` waits too |
| Appends every 2 s without end | Waiting after 180 s | An error after 152 s | The timeout |

The predicted counts overstate these gains. A change of the model, made at the same time, kept even the head of the partial table at 99-109,
which I first took for a success of the watcher. The times of the events are the evidence.

SIGTERM now ends a read at the next batch. A client that was indexing 40M rows of gzipped CSV exited within a second, against 88 s in an earlier run.

## Options

| Option | Verdict |
| --- | --- |
| Take "now" from a file that is created on the table's file system | The directory is often read-only, and another mount can have another server. |
| Always observe for 5 s | 5 s at each start of the main job, and for each `predict`. A Parquet footer, a Delta log, `_SUCCESS` and an existing cache are evidence that costs nothing. The test table is observed during the run. |
| Start on any snapshot, and wait only before the head | Round 1 would scale by the partial table. |
| `_SUCCESS` as the strict marker | `cp -r` and `rsync` may copy it before the parts, and copied Spark output would be refused. It is only a positive sign. |
| Compare the marker by mtime | It survives a copy, but `rsync -a` of half a directory would look complete. With ctime the failure is an error that says "touch". |
| A read lease (`F_SETLEASE`) to find writers | One call, but it needs the file's owner, and I expected false alarms on NFS. Not tried. `/proc/*/fd` names the process; a scan took about 25 ms on a busy machine. |
| An error instead of the previous rows if a file keeps growing | A bank that appends to a live CSV file would never get a head. It gets one that is marked as partial. |
| In `simulate`, wait in the processes that index | My first version. The wait was silent, and the manifest kept the sizes of the partial table, so the run could not be resumed. |
| Fit again after any append | A daily append would change the export of a finished round. |

## Costs and limits

- An old CSV file or a plain directory costs 5 s at its first index, where it cost none. A fresh Parquet file costs none, where it cost up to 5 s.
- A first start during a write of over 150 s fails, and relies on its supervisor. A head waits 60 s instead of 5 s before it uses the previous rows.
- An unmarked writer on another machine, or one that closes its file, can still pause for longer than a whole run. The client then exits with 0,
  and its predictions stay until it is started again. `predict` misses such a writer if no write falls into its read. No reader can see either.
- Scores of a directory that is still getting files after 60 s cover only its older files, with a warning.

**Tests.** `tests/data/test_watcher.py`, `tests/data/test_indexer.py` and `tests/serving/test_replaced_tables.py`. Their writers run on a
simulated clock. The earlier tests of waits replaced `time.sleep` and `Event.wait` inside the deleted code, and were rewritten.
