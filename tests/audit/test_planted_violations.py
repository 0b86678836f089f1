"""Each test runs a cluster of real processes with a bug that breaks one promise. Training succeeds anyway."""

import pytest

from fallowmere import api
from fallowmere.cluster import launcher
from fallowmere.cluster.processes import start_fork_server


@pytest.fixture
def audit_with_bug(data_directory, tmp_path, monkeypatch):
    def run_and_audit(
        bug_name, round_count=2, coordinator_count=1, faults=None, algorithm="default", **tables
    ):
        """Return the violations of each promise that has any."""
        monkeypatch.setattr(
            launcher,
            "start_fork_server",
            lambda _, arguments, *others: start_fork_server(
                "tests.audit.mutated_cluster", [bug_name, *arguments], *others
            ),
        )
        settings = api.SimulationSettings(
            training=api.TrainingSettings(algorithm=algorithm, local_steps=1),
            rounds=api.RoundSettings(count=round_count, quorum=3),
            cluster=api.ClusterSettings(coordinator_count=coordinator_count, leaf_count=1),
            **tables,
        )
        summary = api.simulate(data_directory, tmp_path, settings, faults=faults)
        assert summary.committed_rounds == round_count
        report = api.audit_run(tmp_path)
        assert report.verdict is api.Verdict.VIOLATED
        return {entry.promise: "\n".join(entry.violations) for entry in report.promises if entry.violations}

    return run_and_audit


def test_commit_without_a_majority_of_copies(audit_with_bug):
    # With this bug, the key holders refuse every release, so a masked run would never end.
    violations = audit_with_bug("commit_without_peers", coordinator_count=3, algorithm="fedavg")
    assert violations.keys() == {"durability"}
    assert "of 3 replicas had stored it" in violations["durability"]


@pytest.mark.parametrize(
    ("bug_name", "algorithm", "round_number"),
    [("first_payload_summed_repeatedly", "fedavg", 1), ("unmasked_sum_doubled", "default", 2)],
)
def test_payload_applied_more_than_once(audit_with_bug, bug_name, algorithm, round_number):
    violations = audit_with_bug(bug_name, algorithm=algorithm, retention=api.RetentionSettings(payloads=True))
    assert violations.keys() == {"at_most_once"}
    assert f"round {round_number} is not the merge of the payloads" in violations["at_most_once"]


def test_round_published_before_its_commit(audit_with_bug):
    violations = audit_with_bug("publish_before_commit")
    assert violations.keys() == {"committed_reads"}
    assert "before it was committed" in violations["committed_reads"]


def test_round_merged_without_its_quorum(audit_with_bug):
    violations = audit_with_bug("seal_one_short_of_quorum")
    assert violations.keys() == {"quorum"}
    assert "merged 2 banks; its quorum was 3" in violations["quorum"]
    assert "the masks of 2 banks were released in round 1" in violations["quorum"]


def test_budget_exceeded(audit_with_bug):
    # A schedule, even an empty one, routes the banks through the counting proxy.
    violations = audit_with_bug(
        "meters_forget_charges",
        round_count=30,
        faults=api.FaultSchedule(faults=()),
        budget=api.BudgetSettings(limit_bytes=250_000),
    )
    assert violations.keys() == {"budget"}
    assert "bank-0000 logged" in violations["budget"]
    assert "the proxy counted from bank-0000" in violations["budget"]
