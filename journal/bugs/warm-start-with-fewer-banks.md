# A warm start could end below its export

**Found by.** Independent testers of the delivered model (models).

**Symptom.** Four of an export's 22 banks trained on from it, and lost 24-37% of their average precision (AP). Four warm starts in a row
with all banks, on unchanged tables, lost 4-16%.

**Cause.** The export was only the initial point. The prior has mean zero and no term for absent banks, so the run moved toward a cold start
of the banks that took part, and nothing compared its result with the export. In three such runs, AP was 8% lower after 15% of the rounds
and 29-32% lower at the end.

**Fix.** The export is a candidate of the [evaluation](../evaluation-stage.md). It is replaced only by a significantly better model, and at
most by the share of its banks that take part.

**Failed attempt.** A weaker prior did not help.

**Test.** `tests/stages/test_evaluation.py`, and `benchmarks.learning.delivered_model`.
