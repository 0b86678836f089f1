# Several runs at an aggregator

## Problem

An aggregator was built from its bundle's run: one policy, one head, one sum. A bank's connection named a job, and ended with it. A service needs
runs that come and go while the connections stay.

## What belongs to what

| state | owner | why |
| --- | --- | --- |
| Grants, byte counts, queries | `AggregatorCore`, by bank | A bank has one budget and works on one grant at a time. |
| Head, candidates, contributions, evidence | `RoundCollector`, by run | It is dropped when the run leaves the directives. Nothing else needs clearing. |
| The open assignment | `BankSession` | It blocks every run of that bank. |
| Catch-up, pending payload, cached view | `Enrollment`, by run | It outlasts a pause, so no bank enrolls again. |

## Decisions

None of these was measured against its alternative; each was decided on its logic.

| question | options | choice |
| --- | --- | --- |
| How does a bank enroll? | In `Join`; or in separate messages | Separate, and sent without waiting. Both queries leave in one report, so one fenced write answers them, and the first assignment takes no more round trips than before. |
| Who serves an ended run? | The leader keeps its machine; or the aggregator uses the catalog | The catalog has the last round and the model. The leader's work then does not grow with the history. The aggregator first waits for a fenced answer, because a finished run can be extended, and an unlisted one may be new. |
| Where is the catch-up? | A task for each enrollment; or in `advance` | In `advance`. The simulation had its own copy of the task, and now runs the real decisions. |
| Which connections does a directive wake? | All; or the selected and the waiting ones | The latter, and all after a change of the catalog or of the set of runs. Waking all took 23% of an aggregator's time at 10,000 banks, and four runs would multiply that. The simulation wakes the same set, so a missed wake-up fails its liveness check. |
| When has a model arrived? | A new acknowledgement; or the kernel's send queue | The queue. A bank used to close its connection, which freed one of 32 transfer slots. One that follows stays, and would hold the slot for its timeout: by calculation 33 s for 600 banks and a 5 MB model. |
| What does a model's transfer delay? | | Only the notices behind its own bytes. It waits for its slot in a task of its own. |

A catalog is signed as opaque bytes with the revocations. That also gives an idle deployment a current proof of its revocations, which a round's
statement used to be. The stored proof of an earlier release still verifies under its own context string.

## Masked rounds

`PayloadReader` hides whether a round is masked. A masked payload is added at once, before its verdict, because nearly all pass. A rejected one is
subtracted from its copy on disk, like any payload that a seal leaves out. Its evidence is sent once, and again only on a new link or on request:
a report is repeated up to 50 times a second, and an opening has 6 to 9 kB.

A plain payload's header says whether it is an abstention. In a masked payload those bytes are random, so that test belongs to `PlainReader`.

## What went wrong

- [An upload that spanned a pause](bugs/upload-across-a-pause.md) crashed the process.
- [A pulled sum of round 1](bugs/pulled-masked-census-refused.md) was always refused.
- [A decline outlived its process](bugs/decline-outlives-its-process.md).
