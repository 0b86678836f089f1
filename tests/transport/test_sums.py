from contextlib import AsyncExitStack
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
from aiohttp import web

from fallowmere.aggregator.accumulator import Accumulator
from fallowmere.aggregator.payload_readers import PlainReader
from fallowmere.aggregator.sums import handle_sum_request
from fallowmere.codec.integer_sum import CHUNK_BYTES, FRAME_LENGTH, IntegerSum
from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.codec.payload import encode_payload
from fallowmere.config import AggregatorConfig
from fallowmere.hashing import compute_digest
from fallowmere.masking.fixed_point import encode_upload
from fallowmere.masking.masked_sum import create_sum
from fallowmere.masking.streams import KeyStream
from fallowmere.protocol.bank_messages import Offer
from fallowmere.protocol.messages import SumRequest
from fallowmere.protocol.records import Contribution
from fallowmere.protocol.tree import build_sum_requests, compute_contributions_digest
from fallowmere.provisioning.provision import provision
from fallowmere.transport.client import create_session
from fallowmere.transport.identity import Role
from fallowmere.transport.routes import SUMS_PATH, decode_message
from fallowmere.transport.server import serve
from fallowmere.transport.sums import CONTRIBUTIONS_HEADER, SumUnavailableError, fetch_total
from tests.masking.uploads import SOURCE, create_layout, create_upload
from tests.support.bundles import HOST, create_run, get_member_credentials

SIZES = {"outer": 3 * CHUNK_BYTES // 4 + 5, "statistics": 3}
LAYOUT = UploadLayout(
    (Segment("outer", SIZES["outer"], 1, 1000.0), Segment("statistics", 3, 32, 1000.0)), rotation_seed=1
)
BRANCH = AggregatorConfig(name="branch", host=HOST, port=2)
LEAF = AggregatorConfig(name="leaf", host=HOST, port=3, parent=BRANCH.name)
RUN = create_run(aggregators=(BRANCH, LEAF))


def create_payload(seed):
    rng = np.random.default_rng(seed)
    return encode_payload(
        LAYOUT, {name: rng.standard_normal(size, "f") for name, size in SIZES.items()}, seed
    )


PAYLOADS = {f"bank-{seed}": create_payload(seed) for seed in range(3)}
HOLDINGS = {
    name: [Contribution(bank, compute_digest(PAYLOADS[bank]), 0) for bank in banks]
    for name, banks in ((BRANCH.name, ["bank-0"]), (LEAF.name, ["bank-1", "bank-2"]))
}


def sum_payloads(banks):
    total = IntegerSum(LAYOUT)
    for bank in banks:
        total.add_payload(PAYLOADS[bank])
    return total


@pytest.fixture
async def fetch_through_tree(tmp_path):
    """Yield a function that fetches the total from a branch above a leaf, whose handler it may replace."""
    provision(RUN, tmp_path)
    urls = {}
    async with AsyncExitStack() as stack:

        def open_session(name):
            credentials = get_member_credentials(tmp_path, name)
            return stack.enter_async_context(create_session(credentials, Role.AGGREGATOR))

        async def start_aggregator(name, handler=None):
            accumulator = Accumulator(1, PlainReader(LAYOUT), tmp_path)
            stack.callback(accumulator.close)
            for bank, payload in PAYLOADS.items():
                accumulator.store_payload(
                    Offer(bank, "run", 1, "0" * 64, 1, compute_digest(payload), len(payload)), payload
                )
            state = SimpleNamespace(get_accumulator=lambda *_: accumulator)
            node = SimpleNamespace(name=name, run=SimpleNamespace(parents=RUN.parents, aggregator_urls=urls))
            app = web.Application()
            app.router.add_post(
                SUMS_PATH, handler or partial(handle_sum_request, state, await open_session(name), node)
            )
            port = await stack.enter_async_context(
                serve(app, get_member_credentials(tmp_path, name), HOST, 0)
            )
            urls[name] = f"https://{HOST}:{port}"

        async def fetch(leaf_handler=None):
            await start_aggregator(LEAF.name, leaf_handler)
            await start_aggregator(BRANCH.name)
            requests = build_sum_requests("run", 1, HOLDINGS, RUN.parents, HOLDINGS)
            return await fetch_total(await open_session(RUN.coordinators[0].name), urls, requests, LAYOUT)

        yield fetch


async def test_streamed_total_has_exactly_the_requested_payloads(fetch_through_tree):
    assert (await fetch_through_tree()).to_bytes() == sum_payloads(PAYLOADS).to_bytes()


@pytest.mark.parametrize(
    ("banks", "damage"),
    [
        (["bank-1", "bank-2"], lambda content: content[: 2 * CHUNK_BYTES]),
        (["bank-1", "bank-2"], lambda content: content[:10]),
        (["bank-1", "bank-2"], lambda content: content + b"\0"),
        (["bank-1"], lambda content: content),
    ],
    ids=["cut off after a chunk", "cut off in the counts", "too long", "other count"],
)
async def test_bad_answer_of_a_leaf_yields_no_total(fetch_through_tree, banks, damage):
    async def send_bad_sum(request):
        content = sum_payloads(banks).to_bytes()
        digest = compute_contributions_digest(HOLDINGS[LEAF.name])
        return web.Response(body=damage(content), headers={CONTRIBUTIONS_HEADER: digest})

    with pytest.raises(SumUnavailableError) as error:
        await fetch_through_tree(send_bad_sum)
    assert error.value.aggregator == BRANCH.name


@pytest.mark.parametrize("claimed_count", [2, 1])
async def test_masked_sums_with_a_public_segment_are_pulled_from_two_aggregators(tmp_path, claimed_count):
    segments = (*SOURCE.segments, Segment("census", 5, 32, 4.0, is_public=True))
    layout = create_layout(source=UploadLayout(segments, rotation_seed=1))
    upload, stream = create_upload(0) | {"census": np.ones(5, "f")}, KeyStream(bytes(32), "bank")
    values, public = encode_upload(layout, upload, stream)
    share = layout.payload_format.create_zeros()
    share.words[: len(values.words)] = values.words
    payload = layout.payload_format.pack_share(share) + public

    def encode_sum(payload_count):
        total = create_sum(layout.source)
        for _ in range(payload_count):
            total.add_payload(payload)
        return total.to_bytes()

    async def send_sum(request):
        name = decode_message(await request.read(), SumRequest).aggregator
        content = encode_sum(len(HOLDINGS[name]))
        if name == LEAF.name:
            # The first frame has the masked part, and the others the public one.
            first_size = FRAME_LENGTH.size + create_sum(layout.source).get_max_frame_size(0)
            content = content[:first_size] + encode_sum(claimed_count)[first_size:]
        digest = compute_contributions_digest(HOLDINGS[name])
        return web.Response(body=content, headers={CONTRIBUTIONS_HEADER: digest})

    provision(RUN, tmp_path)
    app, credentials = web.Application(), get_member_credentials(tmp_path, RUN.coordinators[0].name)
    app.router.add_post(SUMS_PATH, send_sum)
    async with (
        serve(app, get_member_credentials(tmp_path, LEAF.name), HOST, 0) as port,
        create_session(credentials, Role.AGGREGATOR) as session,
    ):
        urls = dict.fromkeys(HOLDINGS, f"https://{HOST}:{port}")
        fetch = fetch_total(
            session, urls, build_sum_requests("run", 1, HOLDINGS, RUN.parents, ()), layout.source
        )
        if claimed_count == 2:
            assert (await fetch).to_bytes() == encode_sum(3)
        else:
            with pytest.raises(SumUnavailableError, match=r"aggregator leaf: .* invalid counts"):
                await fetch
