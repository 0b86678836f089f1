# `status` took its cache for the present, and one run for the service

**Found by** independent testers (models), on 8324d74.

**Symptom.** With all servers down, `status` and the dashboard said "Finished" and exited with 0 while another run and a schedule were
unfinished, also with `--run` for that other run. A rolled-back version was shown as current under a fresh time. A stalled run hid behind a
newer one, an idle service hid its dead servers, and a cancelled run kept ageing. "Of at most 39 rounds" became 142. The report ranked banks
on 1 to 15 frauds.

**Cause.** The cache held the leader's last list of runs, and any submission since then was missing from it. Alerts and stalls were
computed for one run only. The limit of the rounds does not include stages that the run has yet to choose.

**Fix.** The list of runs, schedules and versions is no longer cached. Without a leader the state is `unreachable` or `no_leader` and the
exit status is 1; the cached rounds appear only as the latest known ones, and only for the run of `--run`. Updating the cache from `run submit`
was rejected, since another operator's bundle or a schedule can start a run too. Dead servers always alert, and each other running run is
judged by the same rule as the described one (`stalled_runs`). The rounds are called "planned so far". A submitted run whose round 0 is not known
has no limit, where it had that of the bundle's run. The plot and the table use the rule
of the text, 20 scored frauds.

**What failed.** A second tester found that the first version called the finished first run stalled, since the leader goes on reporting it.

**Cost.** A script that stops a finished deployment's servers must call `status` before, not after. Four tests asserted the old answer
and now assert the new one.

**Tests.** `tests/monitoring/test_live_run.py::test_cache_says_nothing_of_the_service_or_of_another_run`, `test_overview.py`, and in the
browser `test_page.py` and `test_live_cluster.py`.
