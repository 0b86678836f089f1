# The independent check did not always provoke `budget_exceeded`

**Symptom.** On busy cores, `benchmarks.independent_check` failed with seeds 11 and 103, although no promise was broken: no scripted bank
had been refused for its budget.

**Cause.** The refusal came only from the `flood` behavior, which has two races. An aggregator checks an offer's base before the budget, so
a commit during the flood turns the answer into `wrong_base`. And a busy aggregator reads several payloads at once, finds the budget
exceeded, and closes the connection without an answer.

| option | result |
| --- | --- |
| Sleep longer between the flood's payloads | Not tried: it trades the second race for the first. |
| Take the base from the latest recorded proof | Already done; it narrows the first race only. |
| A phase in which neither race exists | Chosen |

**Fix.** Before the faults, the links of all real banks but one are held, so the open round lacks its quorum and the base stays. One scripted
bank offers a payload without a grant, awaits the refusal, and then sends half of the payload. The remaining budget therefore falls below
the payload's size before it reaches zero, and the next offer gets `budget_exceeded`. No step depends on a duration. The random floods stay.

**Result.** Seeds 11 and 103 ran at the same time on the same two cores, against bf1bf5d. Both passed, with 102 faults each and 171 and 169 rounds.
