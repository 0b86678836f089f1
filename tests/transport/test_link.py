"""When a link between an aggregator and the leader counts as silent."""

from unittest import mock

import pytest

from fallowmere.protocol.messages import Report
from fallowmere.transport import link


@pytest.mark.parametrize(("round_trip_seconds", "expected_seconds"), [(0.08, 0.0), (2.0, 4.0)])
async def test_silence_begins_after_the_time_of_a_retransmission(
    monkeypatch, round_trip_seconds, expected_seconds
):
    monkeypatch.setattr(link, "read_round_trip", lambda _: round_trip_seconds)
    socket = mock.Mock(receive=mock.AsyncMock(side_effect=TimeoutError), get_extra_info=lambda _: None)
    with pytest.raises(TimeoutError):
        await link.receive_message(socket, Report, on_progress=(on_progress := mock.Mock()))
    step_seconds = link.PROGRESS_CHECK_SECONDS
    assert on_progress.call_count == expected_seconds // step_seconds
    silence_seconds = (socket.receive.call_count - on_progress.call_count) * step_seconds
    assert silence_seconds == pytest.approx(link.LINK_TIMEOUT_SECONDS, abs=1.1 * step_seconds)
