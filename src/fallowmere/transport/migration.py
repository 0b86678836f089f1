"""The signed statement of protocol version 2, which aggregators have stored as `revocation-proof.bin`."""

import msgspec

VERSION_TWO_CONTEXT = b"fallowmere round statement 1\0"


class VersionTwoStatement(msgspec.Struct, frozen=True, array_like=True):
    """The fields up to the revoked serials. Some releases signed further ones, which are skipped."""

    run: str
    round: int
    state: str
    view: str
    model: str | None
    contribution_tags: frozenset[bytes]
    revoked_serials: frozenset[int]
