import asyncio
import socket

import pytest

from fallowmere.concurrency import MAX_EVENTS_PER_ITERATION, open_task_group, run_until_terminated


async def fail_soon():
    await asyncio.sleep(0)
    raise KeyError("failure")


async def fail_when_cancelled(started):
    try:
        started.set()
        await asyncio.Event().wait()
    finally:
        raise KeyError("failure during teardown")


async def run_in_group(coroutine):
    async with open_task_group() as group:
        group.create_task(coroutine)


async def test_failure_is_raised_unwrapped_every_time():
    for _ in range(2):
        with pytest.raises(KeyError):
            await run_in_group(fail_soon())
    assert asyncio.current_task().cancelling() == 0


async def test_failure_during_teardown_does_not_hide_a_cancellation():
    started = asyncio.Event()
    task = asyncio.create_task(run_in_group(fail_when_cancelled(started)))
    await started.wait()
    task.cancel()
    await asyncio.wait([task])
    assert task.cancelled()


def test_timers_run_while_many_sockets_are_ready():
    async def count_reads():
        loop, read_counts = asyncio.get_running_loop(), []
        pairs = [socket.socketpair() for _ in range(4 * MAX_EVENTS_PER_ITERATION)]
        unread = {reader for reader, _ in pairs}

        def read_socket(reader):
            loop.remove_reader(reader)
            unread.remove(reader)
            reader.close()

        for reader, writer in pairs:
            writer.close()
            loop.add_reader(reader, read_socket, reader)
        while previous_count := len(unread):
            await asyncio.sleep(0)
            read_counts.append(previous_count - len(unread))
        assert max(read_counts) == MAX_EVENTS_PER_ITERATION

    run_until_terminated(count_reads())
