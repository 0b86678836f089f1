"""The evaluation on real processes, and its replay by the audit."""

from msgspec.structs import replace

from fallowmere import api
from fallowmere.cluster.faults.schedule import Kill
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.replication.commit_log import read_commits
from tests.support.commands import invoke_command


def test_audit_recomputes_the_evaluations_of_an_extended_run_whose_leader_was_killed(tmp_path):
    data_directory, run_directory = tmp_path / "data", tmp_path / "run"
    generate_data(data_directory, GeneratorSettings(bank_count=4, seed=120, test_frauds=10), 1)
    settings = api.SimulationSettings(
        training=api.TrainingSettings(local_steps=1, options={"legitimate_rows": 1000}),
        rounds=api.RoundSettings(count=17, quorum=3),
        retention=api.RetentionSettings(payloads=True),
    )
    faults = api.FaultSchedule(faults=(Kill(target="leader", round=15, phase="publish"),))
    api.simulate(data_directory, run_directory, settings, faults=faults)
    api.simulate(data_directory, run_directory, replace(settings, rounds=replace(settings.rounds, count=22)))

    logs = (read_commits(directory)[0] for directory in (run_directory / "coordinators").iterdir())
    deliveries = [record for record in max(logs, key=len) if record.model]
    assert [(item.round, item.metrics["evaluation_has_parent"]) for item in deliveries] == [(17, 0), (22, 1)]
    result = invoke_command("audit", run_directory)
    assert result.exit_code == 0, result.output
    assert "22 recomputed rounds" in result.output
