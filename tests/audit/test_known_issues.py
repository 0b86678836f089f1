"""Expected failures of the audit. Each asserts what a user would expect."""

from unittest import mock

import pytest

from fallowmere.audit.chain import Chain
from fallowmere.audit.durability import check_blobs
from fallowmere.hashing import compute_digest
from fallowmere.protocol.settings import CONVERGED_METRIC
from fallowmere.runs.spec import encode_spec
from tests.runs.states import PROVISIONED_RUN, create_spec
from tests.support.records import create_record


@pytest.mark.parametrize(
    "round_count",
    [
        2,
        pytest.param(
            5, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
        ),
    ],
)
def test_expired_run_is_no_loss_after_the_count_that_ended_it_was_raised(tmp_path, round_count):
    (tmp_path / "blobs").mkdir()
    (tmp_path / "blobs" / (final := compute_digest(b"final"))).write_bytes(b"final")
    records = [create_record(None, 1, "initial", spec=encode_spec(create_spec(PROVISIONED_RUN)))]
    records.append(create_record(records[-1], 1, "deleted"))
    records.append(create_record(records[-1], 1, final, model=final, metrics={CONVERGED_METRIC: 0.0}))
    chain, findings = Chain(records, {"a": 3}, True, lambda: False), mock.MagicMock()
    settings = mock.Mock(may_delete_finished_runs=True, list_retained_rounds=lambda _: [0, 1, 2])
    check_blobs(chain, {"a": tmp_path}, settings, round_count, findings)
    findings.add_absence.assert_not_called()
