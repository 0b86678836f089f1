"""Fills in the settings that the operator's file leaves out, and keeps them for as long as the run lasts."""

from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace
from safetensors import SafetensorError, safe_open

from fallowmere.bilevel.registry import complete_options, list_size_dependent_options
from fallowmere.config import OPERATOR_NAME, RUN_FILE_NAME, RunConfig, load_run
from fallowmere.data.vocabulary import KEY_FINGERPRINT
from fallowmere.errors import InputError
from fallowmere.files import write_atomically
from fallowmere.protocol.settings import DEFAULT_ROUND_COUNT
from fallowmere.provisioning.category_keys import FINGERPRINT_FILE_NAME
from fallowmere.provisioning.provision import AUTHORITY_DIRECTORY_NAME, get_bundle_directory
from fallowmere.provisioning.run_history import ProvisionedRun, read_run_history, record_run
from fallowmere.training.descriptions import describe_differences, describe_settings
from fallowmere.training.settings import compute_job_digest, list_version_one_variants
from fallowmere.training.warm_start import SCALING_PREFIX

# In the authority's directory: the job digest of a run that began with the defaults of format version 1.
VERSION_ONE_JOB_FILE_NAME = "version-1-job.txt"


class CompletedRun(NamedTuple):
    """The run for the bundles, what the operator should know about it, and its earlier category key."""

    run: RunConfig
    note: str = ""
    key_fingerprint: int | None = None


def complete_run(run: RunConfig, output_directory: Path) -> CompletedRun:
    """Return `run` with the implicit settings of the bundles that it continues, or with today's defaults."""
    options = complete_options(
        run.training.algorithm,
        run.training.options,
        round_count=run.rounds.count or DEFAULT_ROUND_COUNT,
        bank_count=len(run.banks),
    )
    new_run = replace(run, training=replace(run.training, options=options))
    history = _update_history(output_directory)
    if not history:
        return CompletedRun(new_run)
    job_path = output_directory / AUTHORITY_DIRECTORY_NAME / VERSION_ONE_JOB_FILE_NAME
    matches = [entry for entry in history if _is_continued(entry, run, job_path)]
    if not matches:
        differences = describe_differences(
            describe_settings(history[0].training, history[0].schema),
            describe_settings(new_run.training, run.schema),
        )
        note = f"These bundles are for a new run, which needs empty state directories: {differences}."
        # A `warm_start` that was forgotten in the latest bundles needs the key of the run before them.
        cold_training = replace(new_run.training, warm_start=None)
        fingerprints = (entry.key_fingerprint for entry in history if entry.training != cold_training)
        return CompletedRun(new_run, note, next(fingerprints, None) if run.training.warm_start else None)
    if (names := matches[0].coordinators) and names != _get_coordinator_names(run):
        raise InputError(
            f"an earlier release provisioned this run for the coordinators {', '.join(sorted(names))}, and "
            "another list could lose committed rounds. Provision and start it with those first, and then "
            'follow "Change the set of coordinators" in docs/recovery.md. For a new run, change training.seed'
        )
    # An option that was set and is now deleted returns to the implicit value that it had before.
    previous = min(matches, key=lambda entry: len(entry.explicit_options.difference(run.training.options)))
    same_run = replace(run, training=previous.training)
    _check_fine_tuning(same_run, new_run)
    is_default_count = run.rounds.count is None and previous.round_count == DEFAULT_ROUND_COUNT
    if is_default_count and _is_version_one(previous, job_path):
        same_run = replace(same_run, rounds=replace(run.rounds, count=DEFAULT_ROUND_COUNT))
    if (previous.training, previous.schema) != (history[0].training, history[0].schema):
        note = (
            "These bundles return to the settings of an earlier run, with the defaults that it began with. "
            "For a new run, change training.seed and start with empty state directories."
        )
    elif same_run != new_run:
        note = (
            "These bundles continue the run of the previous ones, and keep the defaults that it began with. "
            "For a new run with today's defaults, change training.seed."
        )
    else:
        note = ""
    if (
        _is_version_one(previous, job_path)
        and run.budget.limit_bytes is None
        and run.training.model != "full"
    ):
        note += " The default of budget.limit_bytes is now 40 MB for every model, also in this run."
    return CompletedRun(same_run, note.lstrip(), matches[0].key_fingerprint)


def check_warm_start_needs_no_key(path: str) -> None:
    """Raise `InputError` if this machine has the export `path`, and it is bound to a category key."""
    with suppress(OSError, SafetensorError), safe_open(path, framework="numpy") as file:
        if file.get_tensor(SCALING_PREFIX + KEY_FINGERPRINT).size:
            raise InputError(
                f"warm_start {path} is a coordinator's export, which only its own category key can read. "
                "Omit --new-category-key, or remove training.warm_start"
            )


def _update_history(output_directory: Path) -> list[ProvisionedRun]:
    """Record the operator's bundle, which an earlier release or a restored backup lacks; return all runs."""
    directory = output_directory / AUTHORITY_DIRECTORY_NAME
    path = get_bundle_directory(output_directory, OPERATOR_NAME) / RUN_FILE_NAME
    if path.exists() and directory.exists():
        run, history = load_run(path), read_run_history(directory)
        previous = ProvisionedRun.from_run(run, directory)
        if not history:
            record_run(directory, replace(previous, coordinators=_get_coordinator_names(run)))
        elif replace(history[0], explicit_options=frozenset(), coordinators=frozenset()) != previous:
            record_run(directory, previous)
        # The release that wrote format version 1 had no category key.
        if not (directory / FINGERPRINT_FILE_NAME).exists():
            job = compute_job_digest(previous.training, previous.schema)
            write_atomically(directory / VERSION_ONE_JOB_FILE_NAME, job.encode())
    return read_run_history(directory)


def _get_coordinator_names(run: RunConfig) -> frozenset[str]:
    return frozenset(coordinator.name for coordinator in run.coordinators)


def _is_version_one(entry: ProvisionedRun, job_path: Path) -> bool:
    job = compute_job_digest(entry.training, entry.schema)
    return job_path.exists() and job_path.read_bytes() == job.encode()


def _is_continued(entry: ProvisionedRun, run: RunConfig, job_path: Path) -> bool:
    """Return whether `run` differs from `entry` only by omitting settings that were filled in."""
    stored_options = entry.training.options
    kept_options = {
        key: stored_options[key]
        for key in stored_options.keys() & list_size_dependent_options(run.training.algorithm)
    }
    training = replace(run.training, options=kept_options | run.training.options)
    variants = list_version_one_variants(training) if _is_version_one(entry, job_path) else [training]
    return run.schema == entry.schema and entry.training in variants


def _check_fine_tuning(same_run: RunConfig, new_run: RunConfig) -> None:
    """Only the operator knows whether a run that would now end before its fine-tuning has started."""
    kept, default = (run.training.options.get("pretraining_rounds", 0) for run in (same_run, new_run))
    round_count = same_run.rounds.count or DEFAULT_ROUND_COUNT
    if int(kept) > int(default):
        raise InputError(
            f"the earlier bundles have pretraining_rounds = {kept}, which cuts the fine-tuning of a run of "
            f"{round_count} rounds. Set training.options.pretraining_rounds to {kept} if that run "
            f"has started, and otherwise to {default}"
        )
