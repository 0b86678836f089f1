import asyncio

from fallowmere.transport.transfer_queue import TransferQueue


async def transfer_chunks(queue, name, order, is_writable=None):
    wait_for_turn = queue.start_transfer(10**6)
    for _ in range(3):
        await wait_for_turn()
        order.append(name)
        if is_writable is not None:
            await is_writable.wait()


async def test_oldest_transfer_ends_first():
    queue, order = TransferQueue(), []
    await asyncio.gather(*(transfer_chunks(queue, name, order) for name in "abc"))
    assert "".join(order) == "aaabbbccc"


async def test_blocked_and_cancelled_transfers_delay_no_other():
    queue, order, is_writable = TransferQueue(), [], asyncio.Event()
    blocked = asyncio.create_task(transfer_chunks(queue, "a", order, is_writable))
    cancelled, last = (asyncio.create_task(transfer_chunks(queue, name, order)) for name in "bc")
    await asyncio.sleep(0)
    cancelled.cancel()
    await last
    is_writable.set()
    await blocked
    assert "".join(order) == "acccaa"


async def test_small_transfer_overtakes_older_large_ones():
    queue, finished_sizes = TransferQueue(), []

    async def transfer_bytes(byte_count):
        await queue.start_transfer(byte_count)()
        finished_sizes.append(byte_count)

    await asyncio.gather(*map(transfer_bytes, (2_000_000, 1_500_000, 50_000)))
    assert finished_sizes == [50_000, 2_000_000, 1_500_000]
