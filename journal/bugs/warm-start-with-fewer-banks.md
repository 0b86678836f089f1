# A warm start by fewer banks ends below its export (open)

**Found by.** An independent tester of the delivered model (a model).

**Symptom.** Four of an export's 22 banks trained on from it, on the same rows. Average precision fell from 0.134 to
0.093-0.096 in four runs, and from 0.142 to 0.117 with an operator's export. All 22 banks, and another four in the
simulator, lost nothing. e486f15 fell from 0.138 to 0.126 in one run, so this may be a regression.

**Cause.** Not confirmed. The stopping tolerance is wide for four banks, and `row_overlap` was estimated as 0.16 on
identical rows.

**Fix.** None was tried.

**Test.** None.
