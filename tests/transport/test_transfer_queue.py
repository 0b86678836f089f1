import asyncio

from fallowmere.transport.transfer_queue import TransferQueue


async def transfer_chunks(queue, name, order, is_writable=None):
    wait_for_turn = queue.start_transfer()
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
