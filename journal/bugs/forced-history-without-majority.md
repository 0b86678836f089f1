# A forced history had no majority before its first leader

**Symptom.** Three of five replicas were started with `--force-recovery`, and stopped when only the seed had the new generation. When all five
returned, each waited for the operator with "the state directories have different histories".

**Cause.** One disk had the forced history and two the abandoned one. The other two were ancestors of both, so no disk had diverged from a majority.

**Fix.** Those two had already stored their promise of the forced generation. A replica that has the seed's promise, and has not diverged from
the seed, now counts against a disk that the seed has overridden. The abandoned disks are archived, as after any override.

Rejected: a new durable flag on a majority before seeding. The promise already is one.

**Test.** `test_forced_history_goes_on_if_absent_replicas_return_before_its_first_leader`. It was an expected failure that depended on one seed,
and is now a scenario, which failed before the fix.
