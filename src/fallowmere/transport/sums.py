"""Streams partial sums up the aggregator tree.

Every tier adds and forwards one frame at a time, so the tiers work at once, and a process holds one sum
however many children it has (journal/fan-in.md).
"""

import asyncio
from collections.abc import AsyncGenerator, Callable, Iterator, Mapping, Sequence
from contextlib import AsyncExitStack, aclosing, contextmanager
from itertools import accumulate

import aiohttp
import msgspec

from fallowmere.codec.integer_sum import FRAME_LENGTH
from fallowmere.codec.layout import PayloadError, UploadLayout
from fallowmere.concurrency import open_task_group
from fallowmere.errors import FallowmereError
from fallowmere.masking.masked_sum import MaskedSum, UploadSum, create_sum
from fallowmere.protocol.messages import SumRequest
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.tree import check_partial_sum, list_contributions
from fallowmere.transport.client import CONNECTION_ERRORS, raise_for_refusal
from fallowmere.transport.routes import SUMS_PATH

CONTRIBUTIONS_HEADER = "Fallowmere-Contributions"
# A dead or paused aggregator is noticed sooner by its missing reports.
_TIMEOUT = aiohttp.ClientTimeout(connect=20.0, sock_read=20.0)


class SumUnavailableError(FallowmereError):
    """The partial sum of `aggregator` could not be fetched."""

    def __init__(self, aggregator: str, cause: Exception) -> None:
        super().__init__(f"no partial sum from aggregator {aggregator}: {cause!r}")
        self.aggregator = aggregator


async def fetch_total(
    session: aiohttp.ClientSession,
    urls: Mapping[str, str],
    requests: Sequence[SumRequest],
    layout: UploadLayout,
    on_answer: Callable[[str], None] = lambda aggregator: None,
) -> UploadSum:
    """Return the total of the answers to `requests`; `urls` maps aggregators to base URLs."""
    total = await asyncio.to_thread(create_sum, layout)
    async with aclosing(add_partial_sums(session, urls, requests, total, on_answer)) as frames:
        async for _ in frames:
            pass
    return total


async def add_partial_sums(
    session: aiohttp.ClientSession,
    urls: Mapping[str, str],
    requests: Sequence[SumRequest],
    total: UploadSum,
    on_answer: Callable[[str], None] = lambda aggregator: None,
) -> AsyncGenerator[int]:
    """Add the answers to `requests` to `total`, and yield the index of each frame once it is complete.

    `on_answer` gets the name of each aggregator whose answer has begun.

    Raises:
        SumUnavailableError: An answer is refused, invalid or cut off. `total` is then unusable.
    """
    async with AsyncExitStack() as stack:

        async def open_answer(request: SumRequest) -> aiohttp.StreamReader:
            with _attribute_errors(request):
                if request.aggregator not in urls:
                    raise RefusalError(Reason.NOT_FOUND, "run.toml of the requester does not list it")
                url, body = urls[request.aggregator] + SUMS_PATH, msgspec.msgpack.encode(request)
                response = await stack.enter_async_context(session.post(url, data=body, timeout=_TIMEOUT))
                await raise_for_refusal(response)
                check_partial_sum(request, response.headers.get(CONTRIBUTIONS_HEADER, ""))
                on_answer(request.aggregator)
                return response.content

        async with open_task_group() as group:
            answers = [group.create_task(open_answer(request)) for request in requests]
        initial_count = total.payload_count
        counts = [len(list_contributions(request)) for request in requests]
        for index in range(total.frame_count):
            for request, answer, added_count in zip(requests, answers, accumulate(counts), strict=True):
                with _attribute_errors(request):
                    await _add_frame(answer.result(), total, index)
                    if isinstance(total, MaskedSum):
                        total.check_frame_counts(index, initial_count + added_count)
                    elif index == 0:
                        total.check_counts(initial_count + added_count)
            yield index
            # Buffered frames need no waiting, and must not hold the event loop.
            await asyncio.sleep(0)
        for request, answer in zip(requests, answers, strict=True):
            with _attribute_errors(request):
                if await answer.result().read(1):
                    raise PayloadError("malformed", "the sum continues after its last frame")


async def _add_frame(answer: aiohttp.StreamReader, total: UploadSum, index: int) -> None:
    (length,) = FRAME_LENGTH.unpack(await answer.readexactly(FRAME_LENGTH.size))
    if length > (max_length := total.get_max_frame_size(index)):
        raise PayloadError("malformed", f"frame {index} has {length} bytes, above the limit {max_length}")
    total.add_frame(index, await answer.readexactly(length))


@contextmanager
def _attribute_errors(request: SumRequest) -> Iterator[None]:
    try:
        yield
    except (*CONNECTION_ERRORS, asyncio.IncompleteReadError, FallowmereError) as error:
        raise SumUnavailableError(request.aggregator, error) from error
