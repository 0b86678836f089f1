# Outputs replaced inputs, links and pipes

Found by the independent tester of tables (a model).

**Symptom.** `client --predictions` with the path of the test table replaced that table. `predict --output` replaced a file of
a linked partition of its input, a link instead of its target, and a FIFO, each with exit status 0.

**Cause.** The client had no check, `predict` compared only the resolved root of its table, and `open_atomically` renamed over
any kind of file. `evaluate --write-held-out`, `report` and `export` had the same gaps.

**Fix.** `open_atomically` replaces a link's target, and refuses anything but a regular or new file. Writing into a pipe was the
alternative, but its reader could not tell a complete output from a failed one. `data/output_paths.py` compares the output and its
parents, by device and inode, with everything that an input reaches through links. Inside a run directory, a bundle or a state
directory, only an earlier output of the same kind may be replaced. The client checks before it connects.

**Cost.** One more listing of each input directory.

**Tests.** `tests/serving/test_output_paths.py`. No test aims at a real device; a FIFO takes the same branch.
