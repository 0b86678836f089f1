"""The conclusions of `status`, the dashboard and the report, for scripted states."""

from types import SimpleNamespace

import aiohttp
import pytest

from fallowmere.monitoring.formatting import format_duration
from fallowmere.monitoring.overview import create_overview, list_key_figures
from fallowmere.monitoring.refusals import describe_refusal
from fallowmere.monitoring.servers import describe_failure
from fallowmere.protocol.refusals import Reason
from fallowmere.protocol.status import Participation, Phase
from fallowmere.runs.status import RunStatus
from tests.monitoring.observations import (
    BANKS,
    DEAD_SERVERS,
    HEALTHY_SERVERS,
    START_TIME,
    create_history,
    create_leader,
    create_observation,
    create_result,
)
from tests.protocol.script import RUN, Script
from tests.support.bundles import create_run

TWELVE_UNAVAILABLE = dict.fromkeys(BANKS[:12], Participation.UNAVAILABLE)


def assess_run(*arguments, **changes):
    return create_overview(create_observation(*arguments, **changes))


def assess_listed_run(status, load_delays=None, **changes):
    runs = [SimpleNamespace(id="run", name="challenger", status=status)]
    service = SimpleNamespace(runs=runs, schedules=[], load_delays=load_delays or {})
    return assess_run(leader_name="leader", run_id="run", service=service, **changes)


def get_figures(overview):
    return {figure.label: figure.value for figure in list_key_figures(overview)}


def test_stall_has_its_duration_missing_banks_and_aborts():
    overview = assess_run(create_leader(TWELVE_UNAVAILABLE, round_seconds=250, attempt=2))
    assert overview.progress == "Stalled for 4 min 10 s: too few banks"
    assert "needs 12 banks, and has 8 of 20" in overview.explanation
    assert overview.absent_banks == list(BANKS[:12])
    assert "2 aborted attempts" in overview.explanation
    assert overview.aborted_attempts == 2
    assert get_figures(overview)["Time left"] == "unknown"


def test_banks_between_rounds_are_not_a_stall():
    overview = assess_run(create_leader(TWELVE_UNAVAILABLE))
    assert overview.progress == "Training: round 41"
    assert "8 of 20" not in overview.explanation
    assert not overview.absent_banks


def test_absent_bank_is_named_while_rounds_advance():
    leader = create_leader({BANKS[0]: Participation.UNAVAILABLE})
    overview = assess_run(leader, history=create_history(40, BANKS[1:]))
    assert (overview.state, overview.absent_banks) == ("training", [BANKS[0]])


def test_bank_that_vanishes_with_its_grant_is_reported_before_the_timeout():
    script = Script(timeout_seconds=120.0)
    script.connect("ab")
    script.advance()
    script.upload("a")
    script.get_core("b").remove_candidate(RUN, "b")
    script.advance(11)
    overview = assess_run(script.leader.get_status(RUN, script.now), banks=("a", "b"))
    assert (overview.state, overview.absent_banks, overview.aborted_attempts) == ("stalled", ["b"], 0)


def test_stall_duration_survives_a_change_of_leader_and_ignores_clock_skew():
    late_time = START_TIME + 320
    overview = assess_run(create_leader(TWELVE_UNAVAILABLE, epoch=2), time=late_time)
    assert overview.progress.startswith("Stalled for 5 min:")
    assert assess_run(create_leader(), time=late_time).state == "training"


@pytest.mark.parametrize(
    ("changes", "expected_cause"),
    [
        ({"live_aggregators": ()}, "no aggregator"),
        ({"phase": Phase.MERGING}, "the merge does not complete"),
        ({"states": dict.fromkeys(BANKS, Participation.WORKING)}, "uploads do not arrive"),
        (
            {"states": dict.fromkeys(BANKS, Participation.CONTRIBUTED), "sum_failure": "connection refused"},
            "the leader cannot fetch the sums",
        ),
    ],
)
def test_stall_names_its_cause(changes, expected_cause):
    overview = assess_run(create_leader(round_seconds=60, **changes))
    assert overview.progress == f"Stalled for 1 min: {expected_cause}"


def test_round_with_its_quorum_that_awaits_a_slow_bank_is_not_stalled():
    states = dict.fromkeys(BANKS, Participation.CONTRIBUTED) | {BANKS[0]: Participation.WORKING}
    assert assess_run(create_leader(states, round_seconds=60)).state == "training"
    assert assess_run(create_leader(states, round_seconds=200)).state == "stalled"


def test_wait_for_budget_has_its_end_and_counts_toward_the_time_left():
    states = dict.fromkeys(BANKS, Participation.OVER_BUDGET)
    overview = assess_run(create_leader(states, round_seconds=900, resume_seconds=600))
    assert overview.progress == "Waiting for upload budget: resumes in 10 min"
    assert overview.remaining_seconds == 630
    assert not overview.absent_banks


@pytest.mark.parametrize(("idle_seconds", "expected"), [(899, "training"), (600, "stalled")])
def test_ended_wait_for_budget_is_no_stall(idle_seconds, expected):
    states = dict.fromkeys(BANKS, Participation.WORKING)
    assert assess_run(create_leader(states, round_seconds=900, idle_seconds=idle_seconds)).state == expected


def test_banks_that_decline_their_work_are_not_missing():
    leader = create_leader(dict.fromkeys(BANKS[1:], Participation.UNAVAILABLE), round_seconds=60)
    overview = assess_run(leader, declined_banks=set(BANKS[1:]))
    assert overview.progress.endswith("banks decline their work")
    assert overview.describe_absence() == "19 of 20 banks without work"
    assert {bank.state for bank in overview.banks} == {"declined", "ready"}


def test_declining_bank_does_not_hide_missing_banks():
    overview = assess_run(create_leader(TWELVE_UNAVAILABLE, round_seconds=60), declined_banks={BANKS[0]})
    assert overview.progress.endswith("too few banks")
    assert "has 8 of 20" in overview.explanation
    assert "no usable update from 1 connected bank" in overview.explanation


def test_rounds_and_time_left_of_a_run_that_stops_by_itself_are_no_bounds():
    assert get_figures(assess_run(create_leader())) == {
        "Rounds": "40",
        "Elapsed": "20 s",
        "Time left": "about 30 s",
    }
    history = create_history(40, get_metrics=lambda number: {"horizon": 46.3})
    *_, rounds, _, time_left = list_key_figures(assess_run(create_leader(), None, history=history))
    assert rounds.note.startswith("of 52 planned so far")
    assert (time_left.value, "planned so far" in time_left.note) == ("about 6 s", True)


@pytest.mark.parametrize(("round_count", "expected_seconds"), [(160, 60), (170, 3585), (400, 7220)])
def test_time_left_includes_future_waits_for_budget(round_count, expected_seconds):
    # 40 rounds have used a quarter of the budget, so a window of one hour pays for 160.
    assert assess_run(create_leader(), round_count).remaining_seconds == pytest.approx(
        expected_seconds, abs=1
    )


def test_exited_servers_are_an_outage_unless_a_local_run_has_finished():
    cached = assess_run(round_count=40)
    assert (cached.state, len(cached.server_alerts), cached.needs_servers) == ("unreachable", 2, True)
    finished, unfinished = assess_run(round_count=40, is_stored=True), assess_run(round_count=41)
    assert (finished.state, finished.server_alerts) == ("finished", [])
    assert {finished.describe_health(server) for server in finished.servers} == {"stopped"}
    assert (unfinished.state, len(unfinished.server_alerts)) == ("unreachable", 2)
    assert "committed 5 min ago" in unfinished.explanation
    assert assess_run(is_stored=True).state == "stopped"
    assert assess_run(servers=[DEAD_SERVERS[0], HEALTHY_SERVERS[1]]).state == "no_leader"


def test_service_whose_runs_have_ended_reports_its_dead_servers():
    overview = assess_run(round_count=40, leader_name="leader", servers=[HEALTHY_SERVERS[0], DEAD_SERVERS[1]])
    assert (overview.state, len(overview.server_alerts)) == ("finished", 1)
    assert list(map(overview.describe_health, overview.servers)) == ["healthy", "down"]


def test_age_of_a_cancelled_run_ends_with_its_last_round():
    overview = assess_listed_run(RunStatus.CANCELLED)
    assert (overview.state, overview.elapsed_seconds) == ("cancelled", 20)


def test_run_without_an_open_round_is_described_by_its_entry():
    assert assess_listed_run(RunStatus.FINISHED).state == "finished"
    queued = assess_listed_run(RunStatus.QUEUED, has_settings=False)
    assert (queued.state, queued.run_name, queued.round_limit) == ("queued", "challenger", None)
    delayed = assess_listed_run(RunStatus.RUNNING, {"run": "no blob", "other": "no state"})
    assert (delayed.state, "no blob" in delayed.explanation) == ("stalled", True)
    assert delayed.stalled_runs == {"other": "Stalled: the leader cannot load it: no state"}


def test_bank_that_joined_after_the_start_is_listed():
    overview = assess_run(create_leader(), history=create_history(40, (*BANKS, "late")))
    assert {bank.name: bank.merged_rounds for bank in overview.banks}["late"] == 40


def test_refusals_are_summed_over_aggregators():
    refusals = {"east": {"bank-00": {"stale": 2}}, "west": {"bank-00": {"stale": 1}, "east": {"stale": 4}}}
    overview = assess_run(create_leader(), refusals=refusals)
    assert (overview.banks[0].refusals, overview.refusals) == ({"stale": 3}, {"stale": 7})
    assert all(describe_refusal(reason) != reason for reason in Reason)


@pytest.mark.parametrize(
    ("round_count", "last_gain_round", "precision", "recall", "expected_verdict"),
    [
        (1, 0, 0.047, 0.09, "untrained"),
        (40, 0, 0.047, 0.09, "untrained"),
        (40, 25, 0.012, 0.012, "untrained"),
        (4, 4, 0.16, 0.3, "undertrained"),
        (40, 40, 0.16, 0.3, "undertrained"),
        (40, 25, 0.25, 0.4, "better_than_random"),
    ],
)
def test_verdict_on_a_finished_model(round_count, last_gain_round, precision, recall, expected_verdict):
    history = create_history(
        round_count, get_metrics=lambda number: {"validation_loss": -min(number, last_gain_round) or 0.01}
    )
    quality = assess_run(None, round_count, history=history, result=create_result(precision, recall)).quality
    assert quality.verdict == expected_verdict
    assert f"{precision:.3f}, against 0.010 for random scores" in quality.explanation


@pytest.mark.parametrize(
    ("precision", "expected_verdict"), [(0.014, "untrained"), (0.2, "better_than_random")]
)
def test_verdict_during_training(precision, expected_verdict):
    history = create_history(40, get_metrics=lambda number: {"held_out_average_precision": precision})
    assert assess_run(create_leader(), history=history).quality.verdict == expected_verdict


@pytest.mark.parametrize(
    "error",
    [
        aiohttp.ServerDisconnectedError("raw"),
        aiohttp.ClientPayloadError("raw"),
        ConnectionResetError(104, "raw"),
    ],
)
def test_failure_quotes_no_exception(error):
    note = describe_failure(create_run().coordinators[0], error)
    assert "127.0.0.1:1" in note
    assert "raw" not in note
    assert "Error" not in note


@pytest.mark.parametrize(
    ("seconds", "expected_text"),
    [
        (-1, "0 s"),
        (0.034, "0.03 s"),
        (2.46, "2.5 s"),
        (59.7, "1 min"),
        (224, "3 min 44 s"),
        (7500, "2 h 5 min"),
    ],
)
def test_durations(seconds, expected_text):
    assert format_duration(seconds) == expected_text


@pytest.mark.parametrize(("timeout_seconds", "is_stalled"), [(10.0, True), (10_000.0, False)])
def test_first_round_of_another_run_is_judged_by_its_own_timeout(timeout_seconds, is_stalled):
    round_seconds = 20.0 if is_stalled else 5_000.0
    other = create_leader(round=1, round_seconds=round_seconds, timeout_seconds=timeout_seconds)
    observation = create_observation(create_leader(), other_leaders={"other": other})
    assert bool(create_overview(observation).stalled_runs) == is_stalled
