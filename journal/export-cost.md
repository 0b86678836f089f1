# The cost of a following client's export

## Problem

On 66 machines, 45 to 55 s passed between the commit of a version and its installation at ten banks that share two cores: 9 core-seconds a bank, of a goal of 120 s for the whole job.
The fit of the head is one part. This entry is about the rest, whose floor is to write and hash the 22 MB of `model.safetensors`: about 0.05 s.

## Changes

CPU seconds for the `full` model without trees, at a bank of 1.2M rows, on a busy machine and without cached bytecode. Each figure is the range of three to five runs.

| change | gain by itself |
| --- | --- |
| Fork each export from a copy of the client, made before its first thread | The client's imports: 1.3 to 2.2 s |
| Load only `onnx_ml_pb2`, not the package `onnx`, whose dependency `ml_dtypes` registers its NumPy types at import | 1.1 s, also for every command that reads an export |
| Compile the dense kernels in that copy, 25 s after the start | 0.2 to 0.3 s, moved to the time in which the cores wait for rounds |
| Drop the graph's table rows after the vocabulary's last id | `model.onnx` with trees has 10 MB instead of 28 MB |
| Pass lists to protobuf without a type check of each item, hash tensors without a copy, and reuse freed pages | Together with the previous row: 62,000 page faults became 21,000, and the graph takes 0.03 s |

Outside the fit, 0.25 s remain, of which verifying the sample cache twice takes 0.06 s.

## Rejected

- **A thread of the client.** It cannot be cancelled, shares the GIL with the rounds, and keeps its memory. Not built.
- **A fork at the time of the export.** Another thread may hold a lock of the index or of the compiler, and the child would inherit the state directory's lock and the sockets. Not built.
- **A new interpreter that starts early and waits.** It moves the imports off the critical path, but costs the same CPU time and shares no pages. Not built.
- **A smaller `model.safetensors`.** It would need a new format version for under 0.05 s.

If the copy has been killed, an export starts an interpreter as before.
