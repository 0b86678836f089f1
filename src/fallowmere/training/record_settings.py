"""Compares settings with the commit records before format version 3, which do not list them."""

from fallowmere.data.schema import Schema
from fallowmere.protocol.records import CommitRecord
from fallowmere.stages.histograms import create_histogram_segments
from fallowmere.training.blobs import JobDigests
from fallowmere.training.settings import TrainingSettings


def describe_record_differences(
    first_record: CommitRecord, head_job: str, settings: TrainingSettings, schema: Schema
) -> str:
    """Return how the run of `first_record` is known to differ from `settings` and `schema`, or ``""``."""
    if differences := JobDigests(settings, schema).describe_differences(head_job):
        return differences
    # The digest omits `warm_start`, but in those versions only a cold start asked for histograms.
    histogram_names = {segment.name for segment in create_histogram_segments(schema)}
    is_cold_start = any(segment.name in histogram_names for segment in first_record.layout.segments)
    if is_cold_start == (settings.warm_start is None):
        return ""
    return f"training.warm_start was {'unset, and is now set' if is_cold_start else 'set, and is now unset'}"
