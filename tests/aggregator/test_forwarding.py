"""The followers get a round's last envelopes once, before their payloads have arrived."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest import mock

import msgspec
from msgspec.structs import replace

from fallowmere.aggregator import forwarding
from fallowmere.masking.envelopes import EnvelopeError
from fallowmere.protocol.messages import ForwardedEnvelopes
from tests.protocol.script import start_round
from tests.simulation.virtual_loop import run_virtually


def decode_envelope(encoded):
    if not encoded.startswith(b"envelope of "):
        raise EnvelopeError("malformed")
    return SimpleNamespace(envelope=SimpleNamespace(bank=encoded[-1:].decode()))


def test_envelope_is_forwarded_with_its_offer_once_the_quorum_has_arrived():
    script, requests = start_round("abcde", masking=b"masking", cohort_size=5), []
    core = script.cores["left"]
    state = SimpleNamespace(core=core, upstream=SimpleNamespace(leader="leader"), offer_listeners=[])
    coordinators = [SimpleNamespace(name=name, url=name) for name in ("leader", "follower")]

    @asynccontextmanager
    async def post_request(url, data, timeout):  # noqa: ASYNC109
        assert url.startswith("follower")
        envelopes = msgspec.msgpack.decode(data, type=ForwardedEnvelopes).envelopes
        requests.append("".join(envelope[-1:].decode() for envelope in envelopes))
        yield mock.AsyncMock()

    async def announce_offer(bank, **changes):
        state.offer_listeners[0](replace(script.create_offer(bank), **changes))
        await asyncio.sleep(1)

    async def check_requests():
        async with asyncio.TaskGroup() as group:
            run, session = SimpleNamespace(coordinators=coordinators), SimpleNamespace(post=post_request)
            forwarder = forwarding.EnvelopeForwarder(state, run, session, group)
            task = group.create_task(forwarder.forward_offers())
            await announce_offer("a")
            script.upload("ab")
            await announce_offer("d", envelope=b"garbage")
            await announce_offer("d", envelope=b"envelope of e")
            await announce_offer("c")
            assert requests == ["c"]
            script.upload("c")
            forwarder.forward_envelopes(core.create_report(script.now))
            task.cancel()

    with mock.patch.object(forwarding, "decode_envelope", decode_envelope):
        run_virtually(check_requests(), 0)
    assert requests == ["c", "ab"]
