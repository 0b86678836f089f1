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

**Open.** Two spellings that the export has both trained keep their two rows: merging them would change the scores of one, which
`test_warm_start_begins_with_the_scores_of_the_export` forbids, and only the banks know which rows they are. Also, an alias holds only at a bank whose table has the trained
spelling. Sources, and segments outside the vocabulary, keep the export's spelling. An export of 8a9433c has no
vocabulary, so all spellings in round 1 count as trained. Sharing aliases in the census was not implemented: with a plain export,
it would show the coordinator which tokens belong to the respelled values.

**Test.** `tests/training/test_stored_encodings.py`, with plain and encrypted exports. The two trained spellings are an expected failure.
