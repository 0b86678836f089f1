"""Real masks and key holders for the simulated processes. Keys follow from names, and have no certificate."""

import numpy as np
from msgspec.structs import replace

from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.coordinator.masking.holder import LocalHolder
from fallowmere.masking.envelopes import EnvelopeError, Masker
from fallowmere.masking.fixed_point import encode_integers
from fallowmere.masking.keys import (
    AnnouncedKey,
    create_context,
    derive_bank_key,
    derive_holder_key,
    encode_envelope,
)
from fallowmere.masking.planning import PlanSettings, plan_layout
from fallowmere.masking.streams import KeyStream
from fallowmere.protocol.refusals import RefusalError
from fallowmere.replication.errors import PeerError
from fallowmere.transport.masking_keys import NodeKey
from tests.simulation.history import VALUE_BYTES, decode_value

# Each byte of a value is one coordinate. No sum of them carries, so it decodes to the sum of the values.
MAX_COORDINATE = 7
_SOURCE = UploadLayout((Segment("update", VALUE_BYTES, 32, 32.0),), rotation_seed=0)
MASKED_LAYOUT = plan_layout(_SOURCE, 1, PlanSettings(contributor_count=8), {}, {}).source
REQUEST_TIMEOUT_SECONDS = 3.0


def plan_capacity(layout, cohort_size):
    """Return the masked `layout` with room for twice `cohort_size` payloads. Its format stays the same."""
    return replace(layout, masking=replace(layout.masking, max_contributor_count=2 * cohort_size))


def derive_key(world, name):
    """Return the present key of the coordinator `name`."""
    return derive_holder_key(name.encode() + b"'" * world.key_versions[name])


def mask_value(head, bank, value, rng, min_bank_count=1, scale=1):
    """Return the payload and the encoded envelope of `value`. A `scale` above 1 evades the clipping."""
    context = create_context(head.run_id, head.round + 1, head.layout, head.masking)
    key, stream = derive_bank_key(bank.encode()), KeyStream(rng.randbytes(32), "bank")
    upload = {"update": np.frombuffer(value, np.uint8).astype(np.float32)}
    share = encode_integers(context.layout, upload, stream)
    for _, span in context.layout.exact_parts[:1]:
        share.elements[span] *= scale
    envelope, payload = Masker(bank, key, min_bank_count).mask_integers(context, share, stream)
    return payload, encode_envelope(envelope, AnnouncedKey(bank, key.public_key().public_bytes_raw()))


def decode_total(total):
    """Return the sum of the values in the unmasked `total`."""
    return decode_value(np.rint(total.decode()["update"]).astype(np.uint8).tobytes())


class KeyVerifier:
    def __init__(self, refused_banks=()):
        self._refused_banks = refused_banks

    def verify_bank_key(self, certified):
        if certified.envelope.bank in self._refused_banks:
            raise EnvelopeError("its key is not the pinned one")
        return derive_bank_key(certified.envelope.bank.encode()).public_key()

    def list_valid_holders(self, holders):
        return [index for index, holder in enumerate(holders) if holder.public_key]


class _RemoteHolder:
    def __init__(self, network, name):
        self._network = network
        self._name = name

    def __getattr__(self, method):
        async def call_method(*arguments):
            try:
                with self._network.connect(self._name, "holder") as socket:
                    socket.send_message((method, arguments))
                    answer = await socket.receive_message(REQUEST_TIMEOUT_SECONDS)
            except ConnectionError as error:
                raise PeerError(str(error)) from error
            if isinstance(answer, RefusalError):
                raise answer
            return answer

        return call_method


def start_holder(world, name, replica):
    """Serve the key holder of the coordinator `name`, and return all holders as it reaches them."""
    key = derive_key(world, name)
    node_key = NodeKey(key, AnnouncedKey(name, key.public_key().public_bytes_raw()))
    holder = LocalHolder(replica, lambda: node_key, KeyVerifier(world.refused_banks))

    async def answer_request(socket):
        method, arguments = await socket.receive_message()
        try:
            socket.send_message(await getattr(holder, method)(*arguments))
        except RefusalError as error:
            socket.send_message(error)

    world.network.listen("holder", answer_request)
    return {
        other: holder if other == name else _RemoteHolder(world.network, other)
        for other in world.coordinator_names
    }
