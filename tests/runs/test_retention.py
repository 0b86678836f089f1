"""Which runs `retention.finished_runs` expires."""

import pytest

from fallowmere.runs.lifecycle import control_run, record_commit
from fallowmere.runs.retention import select_expired_streams
from fallowmere.runs.status import RunEvent
from fallowmere.runs.submissions import submit_run
from tests.runs.states import PROVISIONED_RUN, StoredService, create_service_with_version
from tests.support.records import create_record


def finish_other_runs(service, count=2):
    return [service.finish_run(service.submit_run("other")).stream for _ in range(count)]


def test_all_but_the_latest_finished_runs_expire_also_if_they_are_no_longer_listed():
    service = create_service_with_version()
    streams = ["dropped", "first", *finish_other_runs(service, 3)]
    assert select_expired_streams(service.state, streams, 2) == streams[:3]
    assert select_expired_streams(service.state, streams, 5) == []


@pytest.mark.parametrize("event", [RunEvent.RESUME, RunEvent.PAUSE, RunEvent.CANCEL])
def test_run_at_its_interim_version_neither_expires_nor_counts_as_finished(event):
    service = StoredService()
    record = create_record(None, 1, "a" * 64, run_id="first", round=5, model="b" * 64)
    service.apply_change(record_commit, PROVISIONED_RUN, record, "1", True)
    service.apply_change(control_run, PROVISIONED_RUN, event, 5, service.now)
    others = finish_other_runs(service)
    assert select_expired_streams(service.state, ["first", *others], 2) == []
    assert select_expired_streams(service.state, [*others, "first"], 2) == []


def test_extended_run_does_not_expire():
    service = create_service_with_version()
    streams = ["first", *finish_other_runs(service)]
    service.apply_change(control_run, PROVISIONED_RUN, RunEvent.EXTEND, 9, service.now)
    assert select_expired_streams(service.state, streams, 2) == []


def test_parent_expires_once_the_run_that_continues_from_it_has_begun():
    service = create_service_with_version()
    streams = ["first", *finish_other_runs(service)]
    service.apply_change(submit_run, service.create_request(parent_run=PROVISIONED_RUN), service.now)
    assert select_expired_streams(service.state, streams, 2) == []
    service.start_runs()
    assert select_expired_streams(service.state, streams, 2) == ["first"]
