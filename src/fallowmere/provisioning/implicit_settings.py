"""Fills in the settings that the operator's file leaves out, and keeps them for as long as the run lasts."""

from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from fallowmere.bilevel.registry import complete_options, list_size_dependent_options
from fallowmere.config import OPERATOR_NAME, RUN_FILE_NAME, RunConfig, load_run
from fallowmere.errors import InputError
from fallowmere.files import write_atomically
from fallowmere.protocol.settings import DEFAULT_ROUND_COUNT
from fallowmere.provisioning.category_keys import FINGERPRINT_FILE_NAME
from fallowmere.provisioning.provision import AUTHORITY_DIRECTORY_NAME, get_bundle_directory
from fallowmere.training.descriptions import describe_differences, describe_settings
from fallowmere.training.settings import compute_job_digest, list_version_one_variants

# In the authority's directory: the job digest of a run that began with the defaults of format version 1.
VERSION_ONE_JOB_FILE_NAME = "version-1-job.txt"


class CompletedRun(NamedTuple):
    """The run for the bundles, and what the operator should know about it, if anything."""

    run: RunConfig
    note: str = ""


def complete_run(run: RunConfig, output_directory: Path) -> CompletedRun:
    """Return `run` with the implicit settings of the bundles that it continues, or with today's defaults."""
    options = complete_options(
        run.training.algorithm,
        run.training.options,
        round_count=run.rounds.count or DEFAULT_ROUND_COUNT,
        bank_count=len(run.banks),
    )
    new_run = replace(run, training=replace(run.training, options=options))
    path = get_bundle_directory(output_directory, OPERATOR_NAME) / RUN_FILE_NAME
    if not path.exists():
        return CompletedRun(new_run)
    previous = load_run(path)
    stored_options = previous.training.options
    kept_options = {
        key: stored_options[key]
        for key in stored_options.keys() & list_size_dependent_options(run.training.algorithm)
    }
    training = replace(run.training, options=kept_options | run.training.options)
    job_path = output_directory / AUTHORITY_DIRECTORY_NAME / VERSION_ONE_JOB_FILE_NAME
    job = compute_job_digest(previous.training, previous.schema).encode()
    # The release that wrote format version 1 had no category key.
    is_version_one = not job_path.with_name(FINGERPRINT_FILE_NAME).exists() or (
        job_path.exists() and job_path.read_bytes() == job
    )
    variants = list_version_one_variants(training) if is_version_one else [training]
    differences = describe_differences(
        describe_settings(previous.training, previous.schema), describe_settings(new_run.training, run.schema)
    )
    if run.schema != previous.schema or previous.training not in variants:
        note = f"These bundles are for a new run, which needs empty state directories: {differences}."
        return CompletedRun(new_run, note)
    same_run = replace(run, training=previous.training)
    _check_fine_tuning(same_run, new_run)
    if is_version_one and job_path.parent.exists():
        write_atomically(job_path, job)
        if run.rounds.count is None and previous.rounds.count == DEFAULT_ROUND_COUNT:
            same_run = replace(same_run, rounds=replace(run.rounds, count=DEFAULT_ROUND_COUNT))
    if same_run == new_run:
        return CompletedRun(same_run)
    note = (
        "These bundles continue the run of the previous ones, and keep the defaults that it began with. "
        "For a new run with today's defaults, change training.seed."
    )
    return CompletedRun(same_run, note)


def _check_fine_tuning(same_run: RunConfig, new_run: RunConfig) -> None:
    """Only the operator knows whether a run that would now end before its fine-tuning has started."""
    kept, default = (run.training.options.get("pretraining_rounds", 0) for run in (same_run, new_run))
    round_count = same_run.rounds.count or DEFAULT_ROUND_COUNT
    if int(kept) > int(default):
        raise InputError(
            f"the previous bundles have pretraining_rounds = {kept}, which cuts the fine-tuning of a run of "
            f"{round_count} rounds. Set training.options.pretraining_rounds to {kept} if that run "
            f"has started, and otherwise to {default}"
        )
