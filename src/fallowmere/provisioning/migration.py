"""Reads the provisioned runs, and imports those of earlier releases, which gave them no spec."""

from pathlib import Path

import msgspec
from msgspec.structs import replace

from fallowmere.config import RunConfig, load_run
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.protocol.settings import DEFAULT_ROUND_COUNT, RoundSettings
from fallowmere.provisioning.category_keys import FINGERPRINT_FILE_NAME, read_key_fingerprint
from fallowmere.provisioning.run_registry import RUNS_FILE_NAME, ProvisionedRun, RunRegistry
from fallowmere.runs.spec import DEFAULT_RUN_NAME, RunSpec, compute_run_id
from fallowmere.training.settings import TrainingSettings, compute_job_digest

# Written by bf1bf5d: the job digest of a run that began with the defaults of format version 1.
_VERSION_ONE_JOB_FILE_NAME = "version-1-job.txt"


class _VersionOneRun(msgspec.Struct, frozen=True):
    training: TrainingSettings
    schema: Schema
    round_count: int | None
    explicit_options: frozenset[str]
    key_fingerprint: int | None = None


class _VersionOneRegistry(msgspec.Struct, frozen=True):
    runs: list[_VersionOneRun]


class _Header(msgspec.Struct, frozen=True):
    format_version: int


def read_run_registry(authority_directory: Path, operator_run_path: Path) -> RunRegistry:
    """Return the stored runs, with that of the operator's bundle, which a restored backup may lack."""
    path, registry, is_current = authority_directory / RUNS_FILE_NAME, RunRegistry(), False
    try:
        if path.exists():
            content = path.read_bytes()
            if is_current := msgspec.json.decode(content, type=_Header).format_version != 1:
                registry = msgspec.json.decode(content, type=RunRegistry)
            else:
                for run in reversed(msgspec.json.decode(content, type=_VersionOneRegistry).runs):
                    registry = registry.add_run(_import_run(authority_directory, run))
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(
            f"cannot read {path}: {error}. Restore it, or delete it to forget all runs but the latest"
        ) from error
    if not operator_run_path.exists():
        return registry
    bundled = load_run(operator_run_path)
    spec = bundled.get_spec()
    stored = registry.find_run(spec.id)
    if stored and is_current:
        return registry
    if bundled.provisioned is not None:
        return registry.add_run(ProvisionedRun(spec, masks_uploads=bool(bundled.provisioned.masks_uploads)))
    # The release that wrote format version 1 had no category key.
    has_key = (authority_directory / FINGERPRINT_FILE_NAME).exists()
    return registry.add_run(
        ProvisionedRun(
            replace(spec, key_fingerprint=read_key_fingerprint(authority_directory)),
            stored.explicit_options if stored else frozenset(),
            has_version_one_defaults=not has_key or _has_version_one_job(authority_directory, spec),
        )
    )


def keep_version_one_defaults(run: RunConfig, stored: RunSpec) -> tuple[RunConfig, str]:
    """Return `run` with the default length of `stored`, and a note on the default that it cannot keep."""
    if run.rounds.count is None and stored.rounds.count == DEFAULT_ROUND_COUNT:
        run = replace(run, rounds=replace(run.rounds, count=DEFAULT_ROUND_COUNT))
    if run.budget.limit_bytes is None and run.training.model != "full":
        return run, "The default of budget.limit_bytes is now 40 MB for every model, also in this run."
    return run, ""


def _import_run(authority_directory: Path, run: _VersionOneRun) -> ProvisionedRun:
    spec = RunSpec(
        id=compute_run_id(DEFAULT_RUN_NAME, run.training, run.schema),
        training=run.training,
        schema=run.schema,
        rounds=RoundSettings(count=run.round_count),
        key_fingerprint=run.key_fingerprint,
    )
    return ProvisionedRun(spec, run.explicit_options, _has_version_one_job(authority_directory, spec))


def _has_version_one_job(authority_directory: Path, spec: RunSpec) -> bool:
    path = authority_directory / _VERSION_ONE_JOB_FILE_NAME
    return path.exists() and path.read_bytes() == compute_job_digest(spec.training, spec.schema).encode()
