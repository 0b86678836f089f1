import math

import pytest

from fallowmere.errors import InputError
from fallowmere.runs.lifecycle import control_run, record_commit
from fallowmere.runs.promotion import judge_against_baseline
from fallowmere.runs.state import create_catalog
from fallowmere.runs.status import RunEvent
from tests.runs.states import (
    PROVISIONED_RUN,
    StoredService,
    create_service_with_version,
    describe_gain,
    describe_parent_gain,
)
from tests.support.records import create_record


@pytest.mark.parametrize(
    ("parent", "metrics", "expected_number", "expected_decision"),
    [
        ("current", describe_parent_gain(2), 2, "did not find it worse"),
        ("current", describe_parent_gain(-0.5), 2, "did not find it worse"),
        ("current", describe_parent_gain(-2), 1, "found it worse"),
        ("current", {"evaluation_has_parent": 1.0, "baseline_bank_count": 1.0}, 2, "too few frauds"),
        # This gain is that of the network alone, before its correction.
        ("current", {"evaluation_has_parent": 1.0} | describe_gain("evaluation_gain", 5), 1, "could not"),
        (None, describe_gain("baseline_gain", 5) | {"baseline_missing_bank_count": 1.0}, 1, "lacked 1 of"),
        ("current", {}, 1, "could not compare"),
        (None, describe_gain("baseline_gain", -0.5), 2, "did not find it worse"),
        (None, describe_gain("baseline_gain", -2), 1, "found it worse"),
        (None, describe_gain("baseline_gain", math.nan), 1, "could not compare"),
        # This gain is that of the average over the run's own last model.
        (None, {"evaluation_has_parent": 0.0} | describe_gain("evaluation_gain", 5), 1, "could not compare"),
    ],
)
def test_version_becomes_current_only_if_it_was_compared_and_not_found_worse(
    parent, metrics, expected_number, expected_decision
):
    service = create_service_with_version()
    version = service.finish_run(service.submit_run(parent=parent), metrics)
    assert (version.number, service.get_current_number()) == (2, expected_number)
    assert expected_decision in version.decision


def test_version_stores_its_paired_figures_as_losses():
    service = create_service_with_version()
    comparison = service.finish_run(service.submit_run(parent=1), describe_parent_gain(3)).comparison
    assert (comparison.baseline, comparison.lower_bound, comparison.loss_difference) == (1, -4, -3)


def test_run_from_another_parent_is_judged_against_the_current_version():
    service = create_service_with_version()
    second = service.finish_run(service.submit_run(parent="current"), describe_parent_gain(2))
    run = service.submit_run(parent=1)
    spec = service.get_spec(run)
    assert spec.baseline_model == second.model_digest != spec.parent_model
    version = service.finish_run(run, describe_parent_gain(5) | describe_gain("baseline_gain", -2))
    assert (version.parent, version.comparison.baseline, service.get_current_number()) == (1, 2, 2)


def test_comparison_with_a_replaced_version_promotes_nothing():
    service = create_service_with_version()
    runs = [service.submit_run(parent="current") for _ in range(2)]
    versions = [service.finish_run(run, describe_parent_gain(5)) for run in runs]
    assert service.get_current_number() == 2
    assert "version 2 became current after its run began" in versions[1].decision


def test_run_that_began_before_a_rollback_does_not_undo_it():
    service = create_service_with_version()
    service.finish_run(service.submit_run(parent="current"), describe_parent_gain(2))
    run = service.submit_run(parent="current")
    service.change_series("roll_back_version", 2)
    service.finish_run(run, describe_parent_gain(5))
    assert service.get_current_number() == 1


@pytest.mark.parametrize(("parent", "promotes_again"), [(1, False), (2, True)])
def test_run_replaces_no_version_that_the_operator_has_made_current_since_it_began(parent, promotes_again):
    service = create_service_with_version()
    service.finish_run(service.submit_run(parent="current"), describe_parent_gain(2))
    run = service.submit_run(parent=parent)
    service.change_series("roll_back_version", 2)
    if promotes_again:
        service.change_series("promote_version", 2)
    queued = service.submit_run(parent="current")
    service.finish_run(run, describe_parent_gain(5))
    assert service.get_current_number() == parent
    assert service.finish_run(queued, describe_parent_gain(5)).number == service.get_current_number()


def test_extended_run_gives_another_version():
    service = create_service_with_version()
    service.apply_change(control_run, PROVISIONED_RUN, RunEvent.EXTEND, 9, service.now)
    service.start_runs()
    assert create_catalog(service.state).runs[0].model_digest is None
    assert service.finish_run(PROVISIONED_RUN).parent == 1
    assert service.get_current_number() == 2


@pytest.mark.parametrize(("network_gain", "version_gain", "expected_number"), [(2, -2, 1), (-2, 0, 2)])
def test_only_the_complete_versions_decide_on_an_extension(network_gain, version_gain, expected_number):
    service = create_service_with_version()
    service.apply_change(control_run, PROVISIONED_RUN, RunEvent.EXTEND, 9, service.now)
    service.start_runs()
    metrics = describe_gain("evaluation_gain", network_gain) | describe_gain("extension_gain", version_gain)
    service.finish_run(PROVISIONED_RUN, metrics | {"evaluation_has_parent": 1.0})
    assert service.get_current_number() == expected_number


def test_rollback_skips_a_rejected_version_and_a_retry_undoes_nothing_more():
    service = create_service_with_version()
    for gain in (2, -2, 2):
        service.finish_run(service.submit_run(parent="current"), describe_parent_gain(gain))
    for _ in range(2):
        service.change_series("roll_back_version", 4)
        assert service.get_current_number() == 2
    with pytest.raises(InputError, match="is 2, not 3"):
        service.change_series("roll_back_version", 3)
    service.change_series("roll_back_version", 2)
    with pytest.raises(InputError, match="was current before version 1"):
        service.change_series("roll_back_version", 1)


@pytest.mark.parametrize("number", [0, -1, 2])
def test_unknown_version_is_refused(number):
    with pytest.raises(InputError, match=f"no version {number}"):
        create_service_with_version().change_series("promote_version", number)


def test_interim_version_is_replaced_by_its_run_and_is_no_parent_until_then():
    service = StoredService()
    record = create_record(None, 1, "b" * 64, run_id="first", round=5, model="b" * 64)
    service.apply_change(record_commit, PROVISIONED_RUN, record, "1", True)
    run = service.submit_run(parent="current")
    assert [service.get_status(item) for item in (PROVISIONED_RUN, run)] == ["running", "queued"]
    assert create_catalog(service.state).models[0].current_version.round == 5
    # These figures compare the network with a `warm_start` file, which is no version.
    service.finish_run(PROVISIONED_RUN, describe_parent_gain(-2))
    assert service.state.runs[run].parent_version == service.get_current_number() == 2


@pytest.mark.parametrize(
    ("gains", "expected"), [((-0.058, -0.029, -0.0008), False), ((-0.0006, -0.0004, -0.0002), True)]
)
def test_significant_loss_is_accepted_only_if_it_is_negligible(gains, expected):
    metrics = dict(zip(("baseline_gain_low", "baseline_gain", "baseline_gain_high"), gains, strict=True))
    assert judge_against_baseline(metrics, 1, is_parent=False)[0] == expected
