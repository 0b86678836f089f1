"""Tells whether a stored blob was written under the settings and the schema of a run."""

from itertools import product
from typing import get_args

import msgspec

from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.hashing import compute_digest
from fallowmere.training.descriptions import describe_differences, describe_settings
from fallowmere.training.settings import (
    HeadMode,
    TrainingSettings,
    compute_job_digest,
)

_VERSION_ONE_PAYLOAD_FORMAT = 6
_VERSION_ONE_SETTINGS = (
    "algorithm head model seed local_steps upload_bits small_upload_bits download_bits options"
)
_VERSION_ONE_SCHEMA = "numeric categorical label source segment"


class JobDigests:
    """The digest of a run's settings and schema, and the one that format version 1 stored for them."""

    def __init__(self, settings: TrainingSettings, schema: Schema) -> None:
        self._settings, self._schema = settings, schema
        self.current = compute_job_digest(settings, schema)
        fields = {name: getattr(settings, name) for name in _VERSION_ONE_SETTINGS.split()}
        fields |= {
            "head": "local" if settings.head == "local" else "global",
            "local_steps": settings.local_steps or 20,
            "options": dict(sorted(settings.options.items())),
            "warm_start": None,
        }
        columns = {name: getattr(schema, name) for name in _VERSION_ONE_SCHEMA.split()}
        self.version_one = compute_digest(msgspec.json.encode((_VERSION_ONE_PAYLOAD_FORMAT, fields, columns)))

    def check_digest(self, kind: str, job: str) -> None:
        """Raise `InputError` if a blob of that `kind` was written under other settings or another schema."""
        if differences := self.describe_differences(job):
            raise InputError(
                f"the {kind} belongs to job {job[:12]}, but the training settings and schema "
                f"describe job {self.current[:12]}: {differences}"
            )

    def describe_differences(self, job: str) -> str:
        """Return how the settings behind the digest `job` differ from these, or ``""`` if they do not.

        A digest shows that only for the keys whose defaults have changed since format version 1.
        """
        if job in (self.current, self.version_one):
            return ""
        configured = describe_settings(self._settings, self._schema)
        for head, local_steps in product(get_args(HeadMode), (self._settings.local_steps, None, 20)):
            settings = msgspec.structs.replace(self._settings, head=head, local_steps=local_steps)
            candidate = JobDigests(settings, self._schema)
            if job in (candidate.current, candidate.version_one):
                return describe_differences(describe_settings(settings, self._schema), configured)
        return "the schema or a key of [training] has changed"
