"""Which runs' missing states `retention.finished_runs` can explain."""

from unittest import mock

import pytest

from fallowmere.audit.chain import Chain
from fallowmere.audit.durability import check_blobs, is_finished_run
from fallowmere.audit.files import read_verified
from fallowmere.hashing import compute_digest
from fallowmere.protocol.settings import CONVERGED_METRIC
from fallowmere.runs.spec import encode_spec
from tests.runs.states import PROVISIONED_RUN, create_spec
from tests.support.records import create_record


@pytest.mark.parametrize(
    ("model", "has_converged", "round_count", "expected"),
    [(None, 0, None, False), ("interim", 0, None, False), ("final", 1, None, True), ("final", 0, 1, True)],
)
def test_only_a_final_model_finishes_a_run(model, has_converged, round_count, expected):
    first = create_record(None, 1, "state", spec=encode_spec(create_spec(PROVISIONED_RUN)))
    head = create_record(first, 1, "state", model=model, metrics={CONVERGED_METRIC: has_converged})
    assert is_finished_run([first, head], round_count) == expected


def test_expired_run_whose_initial_state_another_run_retains_is_no_loss(tmp_path):
    (tmp_path / "blobs").mkdir()
    for content in (b"initial", b"final"):
        (tmp_path / "blobs" / compute_digest(content)).write_bytes(content)
    initial, final, records = compute_digest(b"initial"), compute_digest(b"final"), [None]
    for state in (initial, "deleted", final):
        records.append(create_record(records[-1], 1, state, state, model=final if state == final else None))
    chain, findings = Chain(records[1:], {"a": 3}, True, lambda: False), mock.MagicMock()
    settings = mock.Mock(may_delete_finished_runs=True, list_retained_rounds=lambda _: [0, 1, 2])
    check_blobs(chain, {"a": tmp_path}, settings, None, findings)
    findings.add_absence.assert_not_called()


@pytest.mark.parametrize("may_have_expired", [False, True])
def test_lost_model_of_an_earlier_version_is_a_loss(tmp_path, may_have_expired):
    (tmp_path / "blobs").mkdir()
    (tmp_path / "blobs" / (state := compute_digest(b"state"))).write_bytes(b"state")
    records = [None]
    for model in (None, "lost", None, state):
        records.append(create_record(records[-1], 1, state, state, model=model))
    chain, findings = Chain(records[1:], {"a": 4}, True, lambda: False), mock.MagicMock()
    settings = mock.Mock(may_delete_finished_runs=may_have_expired, list_retained_rounds=lambda _: [3])
    check_blobs(chain, {"a": tmp_path}, settings, None, findings)
    assert "blob lost of round 1" in findings.add_absence.call_args.args[0]


def test_run_that_expires_during_the_audit_is_no_loss(tmp_path, monkeypatch):
    (tmp_path / "blobs").mkdir()
    records, expired_rounds = [None], {}
    for content in (b"initial", b"middle", b"late", b"final"):
        (tmp_path / "blobs" / (state := compute_digest(content))).write_bytes(content)
        records.append(
            create_record(records[-1], 1, state, state, model=state if content == b"final" else None)
        )

    def expire_and_read(directory, digest):
        expired_rounds[records[-1].run_id] = records[-1].round
        (directory / records[2].state).unlink(missing_ok=True)
        return read_verified(directory, digest)

    monkeypatch.setattr("fallowmere.audit.durability.read_verified", expire_and_read)
    monkeypatch.setattr("fallowmere.audit.durability.read_expired_rounds", lambda _: dict(expired_rounds))
    chain, findings = Chain(records[1:], {"a": 4}, True, lambda: False), mock.MagicMock()
    settings = mock.Mock(may_delete_finished_runs=True, list_retained_rounds=lambda _: [3])
    check_blobs(chain, {"a": tmp_path}, settings, None, findings)
    findings.add_absence.assert_not_called()
