"""The paths of the round protocol, and the decoding of its messages."""

from typing import TypeVar

import msgspec

from fallowmere.hashing import Buffer
from fallowmere.protocol.refusals import Reason, RefusalError

SESSION_PATH = "/v1/session"
BLOBS_PATH = "/v1/blobs"
COMMITS_PATH = "/v1/commits"
PROOFS_PATH = "/v1/proofs"
SUMS_PATH = "/v1/sums"
ENVELOPES_PATH = "/v1/holder/envelopes"
LINK_PATH = "/v1/link"
LEADER_CONTACT_PATH = "/v1/leader-contact"
STATUS_PATH = "/v1/status"
HELLO_PATH = "/v1/hello"
REVOCATIONS_PATH = "/v1/revocations"
METRICS_PATH = "/metrics"

# With this query parameter, a bank waits in a session for an aggregator that serves nobody yet.
WAIT_PARAMETER = "wait"

BLOB_ROUTE = BLOBS_PATH + "/{digest:[0-9a-f]{64}}"
COMMIT_ROUTE = COMMITS_PATH + "/{run:[0-9a-f]{16}}/{round:[0-9]{1,15}}"
PROOF_ROUTE = PROOFS_PATH + "/{run:[0-9a-f]{16}}/{round:[0-9]{1,15}}"

MAX_SERVER_MESSAGE_BYTES = 4 << 20

Message = TypeVar("Message")


def decode_message(encoded: Buffer, message_type: type[Message]) -> Message:
    """Return the MessagePack `encoded` as a `message_type`, or refuse it as malformed."""
    try:
        return msgspec.msgpack.decode(encoded, type=message_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise RefusalError(Reason.MALFORMED, f"invalid {message_type.__name__}: {error}") from error
