"""A bank's private state as a container of `codec.container`."""

import msgspec

from fallowmere.bilevel.algorithm import VersionOneConversions
from fallowmere.bilevel.problem import Arrays
from fallowmere.codec.container import has_version_one, pack_container, unpack_container
from fallowmere.hashing import Buffer
from fallowmere.training.job import Learner
from fallowmere.training.job_digests import JobDigests


class PrivateHeader(msgspec.Struct, frozen=True):
    """The header of a bank's private state."""

    job: str


def pack_private_state(job: JobDigests, arrays: Arrays) -> bytes:
    """Serialize a bank's private state."""
    return bytes(pack_container(PrivateHeader(job.current), private=arrays))


def read_version_one_private_state(blob: Buffer | None) -> Arrays:
    """Return the unconverted arrays of a private state, or none if it has a later format."""
    return unpack_container(blob, PrivateHeader)[1]["private"] if blob and has_version_one(blob) else {}


def read_private_state(job: JobDigests, learner: Learner, blob: Buffer | None) -> Arrays:
    """Invert `pack_private_state`. A bank without a committed contribution has no blob and no arrays."""
    if blob is None:
        return {}
    header, groups = unpack_container(blob, PrivateHeader)
    job.check_digest("private state", header.job)
    if has_version_one(blob) and isinstance(
        algorithm := learner.resize(None).algorithm, VersionOneConversions
    ):
        return algorithm.convert_private_state(groups["private"])
    return groups["private"]
