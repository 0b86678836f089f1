"""Request bodies that are sent in pieces."""

import asyncio

from fallowmere.transport.frames import split_chunks


async def iterate_chunks(buffer):
    """Yield `buffer` in pieces, and let a server in the same event loop read each."""
    for chunk in split_chunks(buffer):
        yield chunk.content
        await asyncio.sleep(0)
