# Reasons printed bytes literals, and named unknown segments

**Found by** an independent tester (a model), on 8324d74.

**Symptom.** The reason for a UUID column was a Python bytes literal. A segment that no bank has was given as a reason.

**Cause.** Reasons read the column without its UUID type, unlike `--key`. The neutral variant of a row had the head of the largest segment,
while an unknown segment has a spare head.

**Fix.** Reasons and keys read a column through one function, and binary values become text as in a CSV output. The neutral segment is a
spare one, and a row with an unknown segment keeps its own. Exports of the releases without spare heads keep the largest segment.

**Tests.** `tests/serving/test_reasons.py`: `test_binary_value_of_a_reason_is_its_text`, `test_segment_is_compared_with_an_unknown_one`.
