# The operator's commands for runs and versions

**Problem.** The next run took 8 steps at the operator and 5 at each bank. With runs stored in the log ([run-service.md](run-service.md)), the commands
must still find the leader, survive a lost answer, and say which of several runs they describe.

| Decision | Chosen | Rejected, and why |
| --- | --- | --- |
| Finding the leader | Post to all coordinators at once, until one answers. Revocations already did that, so both share `post_to_leader`. | Following a redirect: one unreachable coordinator costs its timeout first. |
| A repeated `submit` | The id is random. An empty file keeps it while the request is unanswered, for an hour. | A digest of the file: the same file is submitted every day on purpose. An option for the id: whoever repeats a command does not add one. |
| Two equal submissions at once | The process locks its file, so the second draws another id. | One id for both loses a run. |
| The hour | A later equal request is new. | Without it, yesterday's lost answer would swallow today's run. |
| `model rollback` | It first reads the current version, and names it in the request. | "One step back" undoes two steps if it is retried. |
| The run that `status` describes | The latest running one; the others are one row each. | All in full: the page has 600 rows for each. |
| The run that `export` reads | That of `run.toml` | The latest: a script from before the service would silently get another model. |

## What went wrong

- After about 100 rounds of trees, `status` said that the model was unmeasured, because the network's figures were older than 10 rounds. It now counts only training rounds.
- `simulate` deleted the replicas' witness files at its end. A resumed run therefore looked like a reboot of all replicas, after which a masked run must skip
  its open round: `--rounds 3` and then `--rounds 4` trained nothing. The launcher now keeps the files in the run directory between launches.

## Time from a submission to round 1

The manual had these figures at f6df7e14. They were measured on earlier code.

| Seconds after a submission with `--parent current`, median and worst of 5 | `small` | `full` |
| --- | --- | --- |
| The leader has answered | 0.08, 0.12 | 0.08, 0.15 |
| The first bank has a grant | 0.38, 0.43 | 0.62, 0.79 |
| Round 1 is committed | 0.69, 0.82 | 0.97, 1.12 |

`python -m benchmarks.cluster.submit_time --model MODEL`: 10 banks and 5 servers on 4 cores of a shared AMD EPYC machine, over loopback. The times begin
at the call of `api.Service`; the command's own start comes on top.
