# Damaged files changed scores without an error

**Found by.** Independent testers (models), who zeroed sectors in a bank's state directory and in an export.

**How it showed.** A zeroed sector in the stored head predicted 14,281 frauds for 57. One in `model.bin` made `export` fit another
head, and overwrite the intact one. Four bad bytes in `model.safetensors` made every score NaN. An `export` that ran during the
client's fit replaced the client's head.

**Cause.** Only `progress.bin` had a digest. The head was checked, fitted and renamed without a lock.

## Where the digest goes

| Option | Verdict |
| --- | --- |
| In the container format | Committed blobs would get other bytes, and the audit could no longer replay a stored run. It also covers no JSON, safetensors or ONNX file. |
| One manifest for each directory | Every write becomes two, and the meter is written in each round. The client and `export` would both write it. A safetensors file is copied alone for a warm start. |
| In each file | Chosen. `checked_files.py` puts it before binary content, and around JSON, which stays valid. |
| In a second file | Only for `model.bin`, which checkers compare with the committed digest. The second file is written first and also lists the previous content, so a crash between the two leaves a valid pair. |

In safetensors the digest covers the sorted metadata and tensors, not the bytes: the library writes the metadata in a random order,
and equal exports should have one version. In ONNX it is a last metadata entry, appended as bytes, because protobuf does not promise
that a parsed message serializes to the same bytes again.

The category key keeps its 64 digits, since banks create that file with `openssl`. Its fingerprint is its digest: it is part of
every model, and a key with another fingerprint is refused.

## Old files

"No digest" must not be something that damage can produce. A wrapped file is old only if it starts as the old format did, and new
content starts at another offset. An export is old only if it has no digest and a format version below 4, so two separate fields
would have to be damaged. The tests flip, zero and truncate at up to 500 offsets of each kind of file.

Damage to an old file stays undetectable, unless it breaks the format or produces NaN. An old `model.bin` that no longer matches
its head gives a warning. It is no error, because a restored run can have another model in the same round.

## One writer for a head

Holding a lock during the fit was rejected: a paused client would block every `export` for good. Both processes may fit. The check
and the rename are under a lock, the first head stays, and the other process uses it. The head of another model with the same
round number gets another name. A damaged head is renamed and fitted again, with a warning, because the tables may have changed.

**Test.** `tests/test_checked_files.py`, `tests/serving/test_damaged_files.py` and `tests/client/test_damaged_model.py`.
