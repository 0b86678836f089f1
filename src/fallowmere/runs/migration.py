"""Matches a spec with a run of an earlier release, whose records and banks have no spec.

A coordinator does so until it commits its next round, which stores the spec.
"""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from fallowmere.bilevel.registry import list_size_dependent_options
from fallowmere.codec.container import has_version_one
from fallowmere.hashing import Buffer
from fallowmere.protocol.records import CommitRecord
from fallowmere.runs.spec import RunSpec
from fallowmere.training.blobs import read_model_header
from fallowmere.training.descriptions import WARM_START_DIGEST_KEY, describe_differences, describe_settings
from fallowmere.training.job_digests import JobDigests
from fallowmere.training.settings import TrainingSettings, compute_job_digest, list_version_one_variants

# Before format version 3, only round 0 of a cold start asked for this segment.
_COLD_START_SEGMENT = "segment_histogram"
_OPTION_PREFIX = "training.options."


def describe_record_differences(first_record: CommitRecord, head_job: str, spec: RunSpec) -> str:
    """Return how the run of `first_record` is known to differ from `spec`, or ``""``.

    Before format version 3, the records show only whether there was a warm start, and not which.
    """
    if first_record.settings:
        return describe_differences(first_record.settings, describe_settings(spec.training, spec.schema))
    if differences := describe_job_differences(head_job, spec):
        return differences
    is_cold_start = any(segment.name == _COLD_START_SEGMENT for segment in first_record.layout.segments)
    if is_cold_start == (spec.training.warm_start is None):
        return ""
    return f"training.warm_start was {'unset, and is now set' if is_cold_start else 'set, and is now unset'}"


def describe_job_differences(job: str, spec: RunSpec) -> str:
    """Return how the settings behind the digest `job`, of any format, differ from `spec`, or ``""``."""
    return JobDigests(spec.training, spec.schema).describe_differences(job)


def describe_model_differences(blob: Buffer, spec: RunSpec) -> str:
    """Return how the run that trained the model `blob` differs from `spec`, or ``""``."""
    header = read_model_header(blob)
    stored, training = header.settings, spec.training
    if has_version_one(blob) and (
        JobDigests(stored, header.schema).version_one == JobDigests(training, spec.schema).version_one
    ):
        stored = replace(training, warm_start=stored.warm_start)
    return describe_differences(
        describe_settings(stored, header.schema), describe_settings(training, spec.schema)
    )


def read_parent_digest(first_record: CommitRecord) -> str | None:
    """Return the digest of the warm start, which only format version 3 has recorded."""
    return first_record.settings.get(WARM_START_DIGEST_KEY)


def import_training_settings(spec: RunSpec, records: Sequence[CommitRecord]) -> TrainingSettings:
    """Return the settings of `spec`, an operator's file, with what `provision` filled in for `records`."""
    options = {
        name: msgspec.json.decode(records[0].settings[_OPTION_PREFIX + name])
        for name in list_size_dependent_options(spec.training.algorithm)
        if _OPTION_PREFIX + name in records[0].settings
    }
    training = replace(spec.training, options=options | spec.training.options)
    variants = list_version_one_variants(training) if records[0].format_version == 1 else []
    return next(
        (item for item in variants if compute_job_digest(item, spec.schema) == records[-1].job), training
    )
