# Other users and older runtimes could not read the outputs

**Found by.** An independent tester of the environment (a model).

| Symptom | Cause | Fix |
| --- | --- | --- |
| Exports and scores had mode 0600 under any umask | `mkstemp` | Outputs get the mode and group of the file that they replace, or else follow the umask. Private stays the default, so a new caller cannot expose a key by omission. |
| An unreadable export was "missing" | safetensors reports every failed open that way | The file is opened first. |
| ONNX Runtime 1.18 to 1.21 refused `model.onnx` | It names a fused node after its parts, which had no names | Each node has the name of its output. |
| `events.jsonl` began with an empty line | A newline was written at each start, to end a torn line | Only a torn line gets one. |

Always applying the umask was the other option. It would undo a `chmod 600` of a private head at the next export.

**Test.** `tests/test_files.py` and the last three tests of `tests/serving/test_export.py`. The suite has one ONNX Runtime, so it
checks the node names; the older releases were run once from a separate directory.
