# The budget restarted with each run

**Symptom.** Following "The next run" four times, a bank sent 1.75 MB in a minute against a limit of 1.5 MB an hour.

**Cause.** The bank's meter and the ledger are both in state directories, and those steps empty all of them at once. Each was the other's
only backup.

**Fix.** The meter has a copy outside the state directory: `usage/` in the bundle, or in the cache directory of the systemd unit, whose bundle
is read-only. It is written with the meter, and read if the meter is absent or damaged. Both have a digest.

The new ledger still grants uploads that the bank cannot afford, so the bank declines them and says how long it must wait. `status` then
shows `waiting_for_budget` with that time, and not "banks decline their work".

| Option | Why not |
| --- | --- |
| Tell banks to keep `meter.json` | Those who follow the released steps would still exceed the budget. |
| Write the copy only at a clean exit | A killed client would forget its whole run. |
| Charge the carried bytes to the new ledger | A statement has no ages, so the run would wait up to a whole window too long. |
| A copy in the user's home, named by the authority | Copies of one deployment on one machine would share it. |

**Cost.** One more small write without fsync for each upload.

**Open.** The ledger itself does not outlive a run, so across runs only the bank enforces the budget. A bank that replaces its whole bundle
directory, or cannot write to it outside systemd, has no copy. Runs that follow each other in one log will close both.

**Tests.** `tests/lifecycle/test_budget_across_runs.py`, and the last tests of `tests/client/test_unknown_usage.py`. The `wipe` fault and
`tests/client/test_lost_disk.py` delete the copy too, so they still depend on the ledger.
