"""Fills in what the operator's file leaves out: from the stored spec of its run, or with today's defaults."""

from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace
from safetensors import SafetensorError, safe_open

from fallowmere.bilevel.registry import complete_options, list_size_dependent_options
from fallowmere.config import RunConfig
from fallowmere.data.vocabulary import KEY_FINGERPRINT
from fallowmere.errors import InputError
from fallowmere.protocol.settings import DEFAULT_ROUND_COUNT
from fallowmere.provisioning.first_upload import check_first_upload
from fallowmere.provisioning.migration import keep_version_one_defaults
from fallowmere.provisioning.provision import RunOrigin, load_run_registry
from fallowmere.provisioning.run_registry import ProvisionedRun
from fallowmere.runs.spec import describe_spec_differences
from fallowmere.training.descriptions import find_warm_start_digest
from fallowmere.training.settings import list_version_one_variants
from fallowmere.training.warm_start import SCALING_PREFIX


class CompletedRun(NamedTuple):
    """The arguments of `provision`, and what the operator should know about them."""

    run: RunConfig
    origin: RunOrigin
    note: str = ""


def complete_run(run: RunConfig, output_directory: Path) -> CompletedRun:
    """Return `run` with the defaults of the stored run that it names, or else with today's."""
    options = complete_options(
        run.training.algorithm,
        run.training.options,
        round_count=run.rounds.count or DEFAULT_ROUND_COUNT,
        bank_count=len(run.banks),
    )
    new_run = replace(run, training=replace(run.training, options=options))
    origin = RunOrigin(frozenset(run.training.options))
    if path := run.training.warm_start:
        origin = RunOrigin(origin.explicit_options, find_warm_start_digest(path), _find_key_fingerprint(path))
    stored_runs = load_run_registry(output_directory).runs
    if (stored := next((entry for entry in stored_runs if _is_described(entry, run)), None)) is None:
        check_first_upload(new_run)
    if not stored_runs:
        return CompletedRun(new_run, origin)
    if stored is None:
        differences = describe_spec_differences(stored_runs[0].spec, new_run.get_spec())
        note = f"These bundles are for a new run, which needs empty state directories: {differences}."
        return CompletedRun(new_run, origin, note)
    same_run, notes = replace(run, training=stored.spec.training), []
    _check_fine_tuning(same_run, new_run)
    if stored is not stored_runs[0]:
        notes.append(
            f"These bundles return to the earlier run {stored.spec.id}, with its defaults and category "
            "key. For a new run, change training.seed and start with empty state directories."
        )
    elif same_run != new_run:
        notes.append(
            "These bundles continue the run of the previous ones, and keep the defaults that it began with. "
            "For a new run with today's defaults, change training.seed."
        )
    if origin.parent_digest and stored.spec.parent_digest not in (None, origin.parent_digest):
        notes.append(
            "The file of training.warm_start has changed. If the run has begun, it keeps its parent model; "
            "for a new run, change training.seed."
        )
    if stored.has_version_one_defaults:
        same_run, note = keep_version_one_defaults(same_run, stored.spec)
        notes.append(note)
    return CompletedRun(same_run, origin, " ".join(filter(None, notes)))


def _is_described(stored: ProvisionedRun, run: RunConfig) -> bool:
    """Return whether `run` differs from `stored` only by omitting settings that were filled in."""
    spec = stored.spec
    filled_names = list_size_dependent_options(run.training.algorithm) - stored.explicit_options
    filled_options = {name: value for name, value in spec.training.options.items() if name in filled_names}
    training = replace(run.training, options=filled_options | run.training.options)
    variants = list_version_one_variants(training) if stored.has_version_one_defaults else [training]
    return (run.name, run.schema) == (spec.name, spec.schema) and spec.training in variants


def _find_key_fingerprint(path: str) -> int | None:
    """Return that of the category key of the export `path`, if it needs one and this machine has the file."""
    with suppress(OSError, SafetensorError), safe_open(path, framework="numpy") as file:
        return next(map(int, file.get_tensor(SCALING_PREFIX + KEY_FINGERPRINT)), None)
    return None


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
