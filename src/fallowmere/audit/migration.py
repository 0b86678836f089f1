"""What the audit reads differently in commit records of format version 1."""

from collections import defaultdict
from collections.abc import Iterable

from fallowmere.protocol.records import CommitRecord
from fallowmere.training.job_digests import JobDigests


def list_recorded_acknowledgements(records: Iterable[CommitRecord]) -> list[list[tuple[int, frozenset[str]]]]:
    """Return each epoch's rounds with their acknowledging replicas, which later versions log as events."""
    by_epoch = defaultdict(list)
    for record in records:
        if record.format_version == 1:
            by_epoch[record.epoch].append((record.round, frozenset(record.replicas)))
    return list(by_epoch.values())


def get_expected_job(jobs: JobDigests, record: CommitRecord) -> str:
    """Return the digest that a record in the format of `record` has for `jobs`."""
    return jobs.version_one if record.format_version == 1 else jobs.current
