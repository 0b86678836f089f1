"""`status` and the dashboard state no verdict, cause or time that their evidence does not support."""

import asyncio
import shutil
from contextlib import nullcontext
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from fallowmere.bilevel.default import monitor
from fallowmere.bilevel.problem import HeldOutScores
from fallowmere.files import lock_directory
from fallowmere.monitoring.dashboard import serve_dashboard
from fallowmere.monitoring.live_run import LiveRun
from fallowmere.monitoring.observer import fetch_observation
from fallowmere.monitoring.overview import create_overview, list_key_figures
from fallowmere.monitoring.progress import assess_progress
from fallowmere.monitoring.selection import Selection, describe_selection
from fallowmere.monitoring.servers import ServerReport
from fallowmere.protocol.records import encode_record
from fallowmere.protocol.status import Participation
from fallowmere.provisioning.provision import load_operator, provision
from fallowmere.toml_files import encode_toml
from fallowmere.training.quality import compute_bank_quality
from tests.monitoring.observations import (
    BANKS,
    HEALTHY_SERVERS,
    create_history,
    create_leader,
    create_observation,
    create_records,
    create_result,
)
from tests.support.bundles import create_run
from tests.support.deployment import Deployment, run_command


def assess_run(*arguments, **changes):
    return create_overview(create_observation(*arguments, **changes))


def create_scored_result(fraud_count, caught_count):
    labels = np.arange(1000) < fraud_count
    scores = np.where(labels, -1.0, 0.0) + 2 * (np.arange(1000) < caught_count)
    return replace(create_result(0, 0), banks={"a": compute_bank_quality(labels, scores)}, is_held_out=True)


@pytest.mark.parametrize(
    ("fraud_count", "caught_count", "expected_verdict"),
    [
        (1, 0, "unmeasured"),
        (1, 1, "unmeasured"),
        (30, 0, "unmeasured"),
        (26, 1, "unmeasured"),
        (60, 0, "untrained"),
        (8, 4, "better_than_random"),
    ],
)
def test_verdict_needs_enough_frauds(fraud_count, caught_count, expected_verdict):
    overview = assess_run(round_count=40, result=create_scored_result(fraud_count, caught_count))
    assert overview.quality.verdict == expected_verdict
    has_figure = "Frauds caught" in [figure.label for figure in list_key_figures(overview)]
    assert (
        ("too few to judge" in overview.quality.explanation)
        == (not has_figure)
        == (expected_verdict == "unmeasured")
    )


def test_model_with_tied_top_scores_is_not_untrained():
    labels = np.arange(10_000) < 200
    scores = np.isin(np.arange(10_000), np.r_[:150, 200:500]).astype(float)
    result = replace(create_result(0, 0), banks={"a": compute_bank_quality(labels, scores)})
    quality = assess_run(round_count=40, result=result).quality
    assert quality.verdict == "better_than_random"
    assert quality.measurement.recall == pytest.approx(0.75 * 98 / 300)


def test_loss_that_was_never_measured_is_no_evidence():
    history = create_history(40, get_metrics=lambda number: {"validation_loss": 0.0})
    quality = assess_run(round_count=40, history=history, result=create_result(0.12, 0.37)).quality
    assert quality.verdict == "better_than_random"


def create_monitored_history(bank_count, last_round, fraud_logit):
    """Return 40 rounds in which `bank_count` banks report one held-out fraud each until `last_round`."""
    rng, state, metrics = np.random.default_rng(0), monitor.initialize_monitor(), {}
    logits = np.append(np.zeros(99), fraud_logit)
    scores = HeldOutScores(logits=logits, labels=np.arange(100) == 99, loss=1.0, weight=1.0)
    for number in range(1, 41):
        upload = monitor.report_scores(scores, rng)
        sums = {name: values * bank_count * (number <= last_round) for name, values in upload.items()}
        state, metrics[number] = monitor.update_monitor(state, sums)
    return create_history(40, get_metrics=metrics.get)


@pytest.mark.parametrize(
    ("bank_count", "last_round", "fraud_logit", "expected_text"),
    [(1, 40, -3, "only 1 bank: too few to judge"), (20, 12, 3, "since round 12"), (20, 40, 3, "is about")],
)
def test_live_quality_needs_recent_reports_of_enough_banks(
    bank_count, last_round, fraud_logit, expected_text
):
    history = create_monitored_history(bank_count, last_round, fraud_logit)
    assert expected_text in assess_run(create_leader(), history=history).quality.explanation
    assert history.list_metric("held_out_average_precision")[0][-1] == last_round


@pytest.fixture
def reserved_servers(tmp_path):
    """Return coordinators and aggregators at whose ports nothing listens."""
    with Deployment(tmp_path, coordinator_count=1) as deployment:
        yield deployment.coordinators, deployment.aggregators


@pytest.fixture
def local_run(tmp_path, reserved_servers):
    """Return the directory of an unfinished local run whose servers do not answer."""
    directory, (coordinators, aggregators) = tmp_path / "run", reserved_servers
    provision(create_run(coordinators=coordinators, aggregators=aggregators), directory)
    (directory / "run.toml").write_bytes(
        encode_toml(create_run(coordinators=coordinators, aggregators=aggregators))
    )
    (directory / "simulation.json").write_text("{}")
    (replica := directory / "coordinators" / "coordinator-0").mkdir(parents=True)
    records = create_records(3)
    records[-1] = replace(records[-1], time=(directory / "run.toml").stat().st_mtime + 1)
    (replica / "commits.jsonl").write_bytes(b"".join(encode_record(record) + b"\n" for record in records))
    return directory


async def test_run_whose_launcher_exists_is_not_stopped(local_run):
    with lock_directory(local_run):
        assert create_overview(await fetch_observation(local_run)).state == "unreachable"
    assert create_overview(await fetch_observation(local_run)).state == "stopped"


async def test_dashboard_waits_for_a_run_that_is_starting(local_run, tmp_path):
    target = tmp_path / "later"
    asyncio.get_running_loop().call_later(0.5, shutil.copytree, local_run, target)
    async with serve_dashboard(target, 0) as url:
        assert url.startswith("http://127.0.0.1:")
        assert (target / "run.toml").exists()


UNAVAILABLE = dict.fromkeys(BANKS, Participation.UNAVAILABLE)


def test_time_in_which_no_coordinator_ran_is_no_stall():
    leader = create_leader(UNAVAILABLE, round_seconds=600)
    overview = assess_run(leader, uptime_seconds=3)
    assert (overview.state, overview.absent_banks) == ("training", [])
    assert assess_run(leader, uptime_seconds=60).progress == "Stalled for 1 min: too few banks"


def test_banks_are_not_missing_while_no_aggregator_reports():
    overview = assess_run(create_leader(UNAVAILABLE, round_seconds=60, live_aggregators=()))
    assert {bank.state for bank in overview.banks} == {"unknown"}


def test_banks_at_an_unused_aggregator_are_not_blamed():
    overview = assess_run(create_leader(UNAVAILABLE, round_seconds=60), waiting_bank_counts={"east": 20})
    assert overview.progress.endswith("an aggregator is not in use")
    assert "20 banks at east" in overview.explanation
    assert not overview.absent_banks


@pytest.mark.parametrize(("age_seconds", "expected_state"), [(1, "refused"), (10, "busy")])
def test_bank_that_was_refused_since_its_last_contribution(age_seconds, expected_state):
    leader = create_leader({BANKS[0]: Participation.UNAVAILABLE}, round_seconds=2)
    assert assess_run(leader, refusal_ages={BANKS[0]: age_seconds}).banks[0].state == expected_state


def test_refused_banks_are_not_called_missing_and_their_stall_does_not_end_by_itself():
    leader = create_leader(dict.fromkeys(BANKS[:10], Participation.UNAVAILABLE), round_seconds=600)
    overview = assess_run(leader, refusal_ages=dict.fromkeys(BANKS[:10], 300))
    assert overview.progress.endswith("banks are refused")
    assert "by itself" not in overview.explanation
    assert overview.describe_absence() == "10 of 20 banks refused"
    overview = assess_run(leader, refusal_ages=dict.fromkeys(BANKS[:3], 300))
    assert overview.progress.endswith("too few banks")
    assert overview.describe_absence() == "10 of 20 banks without work (3 refused, 7 missing)"


def test_stall_after_revocations_names_them():
    leader = create_leader(dict.fromkeys(BANKS[:9], Participation.UNAVAILABLE), round_seconds=600)
    overview = assess_run(leader, revoked_names=frozenset(BANKS[:9]))
    assert overview.progress.endswith("banks are revoked")
    assert not overview.absent_banks


@pytest.mark.parametrize("has_launcher", [False, True], ids=["stored", "live"])
async def test_revoked_bank_is_listed_until_it_is_readmitted(local_run, has_launcher):
    async def fetch_state():
        with lock_directory(local_run) if has_launcher else nullcontext():
            banks = create_overview(await fetch_observation(local_run)).banks
        return next(bank.state for bank in banks if bank.name == "bank-a")

    assert (await run_command("provision", "revoke", local_run, "bank-a", "--offline"))[0] == 0
    assert await fetch_state() == "revoked"
    assert (await run_command("provision", "rekey", local_run, "bank-a"))[0] == 0
    assert await fetch_state() != "revoked"


def test_revoked_bank_is_not_listed_as_finished():
    banks = assess_run(round_count=40, leader_name="leader", revoked_names=frozenset(BANKS[:1])).banks
    assert [bank.state for bank in banks[:2]] == ["revoked", "finished"]


@pytest.mark.parametrize(
    ("interval", "share", "expected_texts"),
    [
        ((0.01, 0.03), 1, ["is better than the previous", "+0.0100 to +0.0300", "delivers this run's"]),
        ((-0.01, 0.03), 0, ["not clearly different", "delivers the previous model"]),
        ((-0.03, -0.01), 0, ["is worse than", "delivers the previous model"]),
        (None, 0, ["too few to compare", "delivers the previous model"]),
    ],
)
def test_paired_comparison_with_the_previous_model_is_shown(interval, share, expected_texts):
    figures = {"has_parent": 1, "share": share, "bank_count": 20, "min_fraud_count": 18}
    if interval:
        figures |= {"gain": sum(interval) / 2, "gain_low": interval[0], "gain_high": interval[1]}
    metrics = {40: {f"evaluation_{name}": value for name, value in figures.items()}}
    history = create_history(40, get_metrics=lambda number: metrics.get(number, {}))
    quality = assess_run(round_count=40, history=history).quality
    assert quality.selection.gain_interval == interval
    assert all(text in quality.explanation for text in expected_texts)
    history = create_history(41, get_metrics=lambda number: metrics.get(number, {}))
    assert assess_run(create_leader(), history=history).quality.selection is None


def test_delivery_of_an_average_with_a_higher_loss_is_explained():
    selection = Selection(False, 1, -0.011, (-0.017, -0.006), 60, 3)
    assert describe_selection(selection).endswith("so a small loss is accepted.")


@pytest.mark.parametrize(
    ("metrics", "expected_limit"),
    [
        ({"horizon": 50}, 55),
        ({"horizon": 30, "evaluation_rounds_left": 2}, 42),
        ({"horizon": 50, "abandoned_round_count": 2}, 57),
    ],
)
def test_round_limit_includes_the_evaluation(metrics, expected_limit):
    history = create_history(40, get_metrics=lambda number: metrics)
    assert assess_run(create_leader(), round_count=None, history=history).round_limit == expected_limit


async def test_refusal_count_survives_an_aggregator_that_could_not_store_it(local_run):
    operator = load_operator(local_run)

    async def fetch_count(reported_count):
        async def fetch_reports():
            return [ServerReport(HEALTHY_SERVERS[1], refusals={"bank-a": {"unavailable": reported_count}})]

        live_run = LiveRun(SimpleNamespace(operator=operator, fetch_reports=fetch_reports))
        return create_overview(await live_run.fetch_observation()).refusals["unavailable"]

    assert [await fetch_count(count) for count in (3, 1, 4)] == [3, 3, 4]


@pytest.mark.parametrize("slope", [1e-4, -1e-4])
@pytest.mark.parametrize(("old_metric", "upgrade_round"), [("diverged", 8), ("validation_loss", 29)])
def test_loss_that_is_relative_to_a_trained_model_gives_no_verdict(slope, old_metric, upgrade_round):
    def get_metrics(round_number):
        loss = slope * (round_number - upgrade_round)
        return {"validation_loss": loss} if round_number > upgrade_round else {old_metric: 0.0}

    history = create_history(40, get_metrics=get_metrics)
    overview = assess_run(round_count=40, history=history, result=create_result(0.3, 0.4))
    assert overview.quality.verdict == "better_than_random"


def test_aggregators_that_are_ahead_of_the_leader_show_lost_rounds():
    coordinator, aggregator = HEALTHY_SERVERS
    leader = create_leader(live_aggregators=(), round_seconds=60.0)
    for round_number, expected in ((40, "no aggregator"), (45, "lost rounds")):
        servers = [coordinator, replace(aggregator, is_healthy=False, round=round_number)]
        assert expected in assess_progress(create_observation(leader, servers=servers)).headline


@pytest.mark.parametrize(
    ("later_metrics", "is_measured"), [({"evaluation_rounds_left": 9}, True), ({}, False)]
)
def test_figures_of_the_network_outlast_the_rounds_of_the_trees(later_metrics, is_measured):
    figures = {"held_out_average_precision": 0.3, "held_out_recall": 0.5, "held_out_bank_count": 40}
    last = {"has_parent": 0, "share": 1, "bank_count": 20, "min_fraud_count": 18, "tree_weight": 0.25}
    metrics = {
        29: figures,
        30: figures | later_metrics,
        140: {f"evaluation_{key}": item for key, item in last.items()},
    }
    history = create_history(
        140, get_metrics=lambda number: metrics.get(number, later_metrics if number > 30 else {})
    )
    quality = assess_run(round_count=140, history=history).quality
    assert (quality.measurement is not None) == is_measured
    assert "shared trees have a weight of 25%" in quality.explanation
