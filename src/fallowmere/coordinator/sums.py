"""Adds the partial sums of a sealed round."""

from collections.abc import Callable, Mapping, Sequence

import aiohttp

from fallowmere.codec.layout import PayloadError, UploadLayout
from fallowmere.coordinator.rounds import PushedSums
from fallowmere.masking.masked_sum import UploadSum, create_sum
from fallowmere.protocol.messages import SumRequest
from fallowmere.transport.sums import SumUnavailableError, fetch_total


async def collect_total(
    session: aiohttp.ClientSession,
    urls: Mapping[str, str],
    requests: Sequence[SumRequest],
    pushed_sums: PushedSums,
    layout: UploadLayout,
    on_answer: Callable[[str], None],
) -> UploadSum:
    """Return the total of `pushed_sums` and of the answers to `requests`, or raise `SumUnavailableError`."""
    total = await fetch_total(session, urls, requests, layout, on_answer) if requests else create_sum(layout)
    for request, encoded in pushed_sums:
        try:
            total.add_bytes(encoded, len(request.contributions))
        except PayloadError as error:
            raise SumUnavailableError(request.aggregator, error) from error
    return total
