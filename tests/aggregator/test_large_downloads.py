"""Many banks need a whole view at once, as after the loss of an aggregator."""

import asyncio
from collections import defaultdict
from unittest import mock

from fallowmere.aggregator import notices
from fallowmere.aggregator.download_limiter import CONCURRENT_DOWNLOAD_COUNT, DownloadLimiter
from fallowmere.protocol.session_actions import SendAssignment, SendPrefetch

BLOBS = {"whole": bytes(notices.MIN_LIMITED_VIEW_BYTES), "changes": bytes(100)}


async def run_ready_tasks():
    for _ in range(50):
        await asyncio.sleep(0)


async def test_whole_views_take_turns_and_delay_no_view_of_the_open_round(monkeypatch):
    deliveries, started_banks, limiter, senders, tasks = (
        defaultdict(asyncio.Event),
        set(),
        DownloadLimiter(),
        [],
        [],
    )
    monkeypatch.setattr(notices, "DOWNLOAD_GRACE_SECONDS", 1e4)
    monkeypatch.setattr(notices, "start_transfer", lambda *_: mock.AsyncMock())
    monkeypatch.setattr(notices, "wait_for_delivery", lambda bank: deliveries[bank].wait())
    state = mock.Mock(upstream=mock.Mock(get_blob=mock.AsyncMock(side_effect=BLOBS.get)))

    def add_bank(action):
        bank = len(senders)
        send_frame = mock.AsyncMock(side_effect=lambda _: started_banks.add(bank))
        senders.append(notices.NoticeSender(state, mock.AsyncMock(), None, limiter, bank, send_frame, None))
        senders[bank].add_tasks([action])
        tasks.append(asyncio.create_task(senders[bank].send_notices()))

    count = CONCURRENT_DOWNLOAD_COUNT
    for _ in range(count + 3):
        add_bank(SendPrefetch("run", 1, ("whole",)))
    add_bank(SendAssignment("run", 1, ("changes",), 1, 0, 0.0))
    await run_ready_tasks()
    assert started_banks == {*range(count), count + 3}

    started_banks.clear()
    senders[count + 2].add_tasks([SendAssignment("run", 1, (), 1, 0, 0.0)])
    deliveries[0].set()
    await run_ready_tasks()
    assert started_banks == {count + 2}

    # One bank leaves while it waits, and another during its download.
    tasks[count].cancel()
    tasks[1].cancel()
    await run_ready_tasks()
    assert started_banks == {count + 1, count + 2}
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
