# `export` during a table rewrite deleted the running client's cache

Found by the independent tester of tables (a model).

**Symptom.** `train.csv` was rewritten in place while `export --bank` ran. The client went on with a tenth of its rows, or
exited with `FileNotFoundError`.

**Cause.** `export` indexed the partial table into the client's cache directory, without the debounce, and deleted the other
cache files. The client adopts any cache of the current signature, so it took the partial one.

**Fix.** `open_offline_index` reads the client's cache if it is current, and otherwise builds in `cache/offline/`. A table that has
changed since the client indexed it must stay the same for 5 s; if it does not, or is invalid, the client's last complete
index is used, with a warning. A client that restarts during a rewrite had the same fault, and now applies the same rule.

**Cost.** 5 s for an export or a restart after a table has changed, and a second cache file in that case. A cache file's name now
has separate keys for the schema and the table, so that an earlier cache can be found. The cache's version is 3, and each client
indexes once more after the upgrade.

**Tests.** `test_offline_index_*` in `tests/data/test_indexer.py`.
