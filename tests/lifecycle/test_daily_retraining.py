"""A short version of `benchmarks.thirty_days`."""

from benchmarks.thirty_days.month import Plan, play_month
from fallowmere.generator import GeneratorSettings

DAY_COUNT = 3


def test_every_day_gives_a_version_that_reaches_all_banks_despite_faults_a_join_and_a_departure(tmp_path):
    data = GeneratorSettings(bank_count=5, regime="drifting", min_rows=500, trusted_rows=500)
    table = {"training": {"local_steps": 1}, "rounds": {"count": 4, "quorum": 3}}
    outcome = play_month(tmp_path, Plan(data, DAY_COUNT, change_count=1, training_table=table), print)
    assert outcome.missed_day_count == 0
    assert [day.run.version for day in outcome.days] == [1, 2, 3, 4]
    assert [day.bank_count for day in outcome.days] == [4, 5, 4, 4]
    current_version = 1
    for day in outcome.days[1:]:
        assert day.run.parent_version == current_version
        current_version = day.run.version if day.is_promoted else current_version
    assert outcome.fault_counts
    assert outcome.audit_exit_code == 0, outcome.audit_output
