# A warm start from 9d71605 keeps its shared null codes and its spellings

Found by an independent tester of upgrades (a model).

**Symptom.** In the new run, one bank's real amount 999999 scored 0.24 and 999998 scored 0.999, because other banks write 999999 for null.
A no-break space in a merchant gave 0.059 instead of 0.455.

**Cause.** The run copied the export's scaling, which has no `encoding_version`.

**Fix.** Round 1 of such a run collects histograms, and `upgrade_scaling` fits the null codes again, so each bank has its own. The transforms,
ranks and held-out split remain. Unifying every spelling would lose the rows that the export trained under hashes such as that of `CAFÉ`.
So a spelling in the vocabulary keeps its row, and any other is read, and enters the census, in its unified spelling. Each bank derives
`Vocabulary.aliases` from its training table, so that its own model also reads `Café` as `CAFÉ`.

**Cost.** Round 1 uploads as much as in a cold start. A bank reads one more sample of its cache. The ONNX metadata repeats the vocabulary.

**Second fix.** Two segments or sources in one of the export's 1,024 buckets stayed one, and a new one could get the rank of a trained one
modulo the model's slots. Round 1 now counts fine buckets in the export's spelling, and `separate_collisions` gives a free slot to all but
one value of each slot. Every other value keeps its rank. A moved segment starts from the shared part of the head, so its first scores differ
from the export's.

## Aliases in the census

**Symptom.** Two spellings that the export had both trained kept two rows. An alias held only at a bank whose own table had the trained
spelling. The padded categories of 8a9433c had to be learned again.

**Cause.** Only a bank can connect an earlier hash with the current one, and the census had no way to share that.

**Fix** (`privacy/migration.py`). The census lists current spellings. A second segment maps a trained token to its current token: the row
index is the former, and the values are 1 and the latter's four bytes, so the server recovers it from the sum alone. The most widely held
trained spelling gives the row. In an encrypted export the two tokens swap positions; for a plain one the pair is stored with the base
tables, and each bank resolves it. The new vocabulary has a flag that makes the current spelling decide, so stored models score as before.

| Option | Result |
| --- | --- |
| Keep the earlier spelling for the whole run (232d923) | A bank that pads unlike the others shares nothing: 0.472 to 0.060 |
| Aliases that each bank derives alone | No shared row for a bank without the trained spelling, and no merge |
| Average the rows of all spellings | Not built. It changes every spelling's score, and the server cannot find a plain export's rows. |
| Aliases in the census | Every spelling starts with the score of the most widely held trained one, in all tests |

**Cost.** About 100 kB more in round 1 of such a warm start. The server learns which keyed tokens were respelled. The less common of two
trained spellings loses its row, so `test_warm_start_begins_with_the_scores_of_the_export` no longer has such a pair.

**Limits.** A bank sends its 8,192 most frequent aliases; its other values keep their rows under their earlier spelling, except those
of 8a9433c. Sources, and segments outside the vocabulary, keep the export's spelling. A padded segment of 8a9433c starts from the shared head.

**Test.** `tests/training/test_stored_encodings.py`, with plain and encrypted exports, over two generations.
