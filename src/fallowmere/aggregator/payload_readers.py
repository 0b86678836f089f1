"""The checks that an aggregator makes of one payload by itself, in a plain and in a masked round."""

from contextlib import suppress
from functools import cached_property
from typing import Any, Protocol

import msgspec

from fallowmere.codec.layout import UploadLayout
from fallowmere.codec.payload import ParsedPayload, is_abstention, parse_payload
from fallowmere.hashing import Buffer
from fallowmere.masking.envelopes import EnvelopeError
from fallowmere.masking.keys import create_context, decode_envelope
from fallowmere.masking.layout import MaskedLayout, MaskedPayload
from fallowmere.masking.verification import PayloadOpener
from fallowmere.protocol.bank_messages import Offer
from fallowmere.protocol.messages import Evidence
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.refusals import Reason, RefusalError


class PayloadReader(Protocol):
    """Parses the payloads of `layout` for the `add_parsed_payloads` of its sum."""

    layout: UploadLayout

    def prepare_checks(self) -> None:
        """Do the part of the first `check_payload` that needs no payload. This is optional."""

    def check_payload(self, offer: Offer, payload: Buffer) -> tuple[Any, Evidence | None]:
        """Return `payload` parsed and its evidence, if any, or raise `PayloadError` or `RefusalError`."""

    def parse_payload(self, payload: Buffer) -> Any:
        """Parse a payload that has passed `check_payload`."""


class PlainReader:
    """Checks the format and the norms."""

    def __init__(self, layout: UploadLayout) -> None:
        self.layout = layout

    def prepare_checks(self) -> None:
        """See `PayloadReader`."""

    def check_payload(self, offer: Offer, payload: Buffer) -> tuple[ParsedPayload, None]:
        """See `PayloadReader`."""
        if offer.envelope:
            raise RefusalError(
                Reason.MALFORMED, f"round {offer.round} is not masked, so it takes no envelope"
            )
        if is_abstention(payload):
            raise RefusalError(Reason.NON_FINITE, "the payload is an abstention; send Decline instead")
        return self.parse_payload(payload), None

    def parse_payload(self, payload: Buffer) -> ParsedPayload:
        """See `PayloadReader`."""
        return parse_payload(self.layout, payload)


class MaskedReader:
    """Checks the format in the round after `head`, and computes the opening under its secret `challenge`.

    The leader checks the norms with that opening, and the key holders the envelope's signature.
    """

    def __init__(self, head: CommitRecord, challenge: bytes) -> None:
        self.layout = head.layout
        self._head = head
        self._challenge = challenge

    def prepare_checks(self) -> None:
        """See `PayloadReader`."""
        with suppress(RefusalError):
            _ = self._opener

    def check_payload(self, offer: Offer, payload: Buffer) -> tuple[MaskedPayload, Evidence]:
        """See `PayloadReader`."""
        try:
            envelope, key = msgspec.structs.astuple(decode_envelope(offer.envelope))
            if (envelope.bank, key.name) != (offer.bank, offer.bank):
                raise RefusalError(
                    Reason.IDENTITY_MISMATCH, f"the envelope or its key is not that of bank {offer.bank!r}"
                )
            parsed, opening = self._opener.open_payload(envelope, payload)
        except EnvelopeError as error:
            raise RefusalError(Reason.MALFORMED, str(error)) from error
        return parsed, Evidence(offer.bank, offer.digest, offer.envelope, msgspec.msgpack.encode(opening))

    def parse_payload(self, payload: Buffer) -> MaskedPayload:
        """See `PayloadReader`."""
        return self._masked_layout.parse_payload(payload)

    @cached_property
    def _masked_layout(self) -> MaskedLayout:
        return MaskedLayout(self.layout)

    @cached_property
    def _opener(self) -> PayloadOpener:
        # Not in the constructor: the assignments leave first, and a bad record fails only its run's uploads.
        head = self._head
        try:
            context = create_context(head.run_id, head.round + 1, head.layout, head.masking)
            return PayloadOpener(context, self._challenge)
        except ValueError as error:
            raise RefusalError(
                Reason.UNAVAILABLE, f"round {head.round + 1} cannot be checked: {error}"
            ) from error
