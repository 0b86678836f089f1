"""The nodes' side of fault injection: each reports its phases to the launcher and waits for the answer."""

import asyncio
from contextlib import closing

import msgspec

REPEAT_ANSWER = b"repeat"


class PhaseReport(msgspec.Struct, frozen=True):
    """`node` has reached `phase` of round `round`."""

    node: str
    round: int
    phase: str


async def send_report(address: str, report: PhaseReport) -> bytes:
    """Return the answer from the Unix socket `address`, which comes once the due faults have begun."""
    reader, writer = await asyncio.open_unix_connection(address)
    with closing(writer):
        writer.write(msgspec.json.encode(report) + b"\n")
        return await reader.read()
