"""The audit tells the states that a replicated write has expired from lost ones."""

from contextlib import closing
from unittest import mock

import pytest
from msgspec.structs import replace

from fallowmere.audit.chain import Chain
from fallowmere.audit.durability import check_blobs
from fallowmere.hashing import compute_digest
from fallowmere.protocol.settings import CONVERGED_METRIC
from fallowmere.replication.commit_records import COMMIT_RECORD_CODEC
from fallowmere.replication.log.expiries import Expiries, encode_expiries
from fallowmere.replication.mirror import Mirror
from fallowmere.replication.reports import Watermark
from fallowmere.replication.writes import DATA_PREFIX
from fallowmere.runs.spec import encode_spec
from tests.runs.states import PROVISIONED_RUN, create_spec
from tests.support.records import create_record


@pytest.mark.parametrize(
    ("round_count", "expired_round", "format_version", "is_loss"),
    [
        *((2, None, 5, False), (2, None, 6, True), (5, 2, 6, False), (None, 2, 6, False)),
        *((5, None, 5, True), (5, 1, 6, True)),
    ],
)
def test_expired_run_is_no_loss_after_the_count_that_ended_it_was_raised(
    tmp_path, round_count, expired_round, format_version, is_loss
):
    (tmp_path / "blobs").mkdir()
    (tmp_path / "blobs" / (final := compute_digest(b"final"))).write_bytes(b"final")
    records = [create_record(None, 1, "initial", spec=encode_spec(create_spec(PROVISIONED_RUN)))]
    records.append(create_record(records[-1], 1, "deleted"))
    records.append(create_record(records[-1], 1, final, model=final, metrics={CONVERGED_METRIC: 0.0}))
    records[-1] = replace(records[-1], format_version=format_version)
    values = encode_expiries(Expiries({records[-1].run_id: expired_round} if expired_round else {}))
    with closing(Mirror(tmp_path, COMMIT_RECORD_CODEC)) as mirror:
        mirror.replace_entries(Watermark(1, 1), {DATA_PREFIX + key: value for key, value in values.items()})
    chain, findings = Chain(records, {"a": 3}, True, lambda: False), mock.MagicMock()
    settings = mock.Mock(may_delete_finished_runs=True, list_retained_rounds=lambda _: [0, 1, 2])
    check_blobs(chain, {"a": tmp_path}, settings, round_count, findings)
    assert findings.add_absence.called == is_loss
