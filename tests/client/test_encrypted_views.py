"""A channel turns an encrypted view into a blob only with the key in an assignment."""

import asyncio
from contextlib import suppress

import pytest

from fallowmere.hashing import compute_digest
from fallowmere.protocol.bank_messages import Assignment, EncryptedChunk, Prefetch
from fallowmere.protocol.refusals import ProtocolViolationError
from fallowmere.protocol.view_encryption import KEY_BYTES, NONCE_BYTES, encrypt_view
from tests.client.scripted_session import ScriptedChannel

KEY = bytes(KEY_BYTES)


@pytest.fixture
async def channel():
    channel = ScriptedChannel()
    task = asyncio.create_task(channel.read_messages())
    yield channel
    task.cancel()
    with suppress(asyncio.CancelledError):
        await task


def split_view(run, view):
    ciphertext = memoryview(encrypt_view(view, KEY, bytes(NONCE_BYTES)))
    return EncryptedChunk(run, 0, ciphertext[:20]), EncryptedChunk(run, 20, ciphertext[20:])


async def test_assignment_gets_the_latest_view_of_its_run(channel):
    channel.push(*split_view("run", b"a longer view of a deposed leader"), *split_view("run", b"view"))
    channel.push(*split_view("other run", b"other view"), b"older view", Prefetch("run", b""))
    assert list((await channel.receive_notice())[1].values()) == [b"older view"]
    channel.push(b"part", Assignment("run", b"", 1, 0, view_key=KEY))
    assert (await channel.receive_notice())[1] == {compute_digest(blob): blob for blob in (b"part", b"view")}


@pytest.mark.parametrize(("chunk_count", "key"), [(0, KEY), (1, KEY), (2, b"1" * KEY_BYTES), (2, b"short")])
async def test_key_that_decrypts_nothing_ends_the_channel(channel, chunk_count, key):
    channel.push(*split_view("run", b"view")[:chunk_count], Assignment("run", b"", 1, 0, view_key=key))
    with pytest.raises(ProtocolViolationError, match="view_key"):
        await channel.receive_notice()
