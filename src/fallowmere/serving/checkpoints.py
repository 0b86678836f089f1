"""Reads committed models from the state directories of coordinators, which may be running."""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from pathlib import Path

from fallowmere.config import RunConfig
from fallowmere.errors import InputError
from fallowmere.protocol.records import CommitRecord
from fallowmere.replication.blob_store import BLOB_DIRECTORY_NAME
from fallowmere.replication.state_chain import read_state_chain, read_stored_blob
from fallowmere.replication.stored_history import read_stored_history
from fallowmere.runs.spec import find_committed_spec, find_model_origin
from fallowmere.runs.streams import choose_run, name_streams
from fallowmere.training.blobs import SharedModel, read_model_blob
from fallowmere.training.server import ServerTrainer


def read_committed_model(
    run: RunConfig,
    state_directories: Sequence[Path],
    round_number: int | None,
    run_prefix: str | None = None,
    *,
    refuses_retrained_run: bool = False,
) -> SharedModel:
    """Return the model of `round_number`, by default the latest, from any of these coordinators.

    The run is the one whose id starts with `run_prefix`, by default the provisioned one. With
    `refuses_retrained_run`, that default is an error once another run has its name.
    """
    history = read_stored_history(state_directories)
    streams = name_streams(history.streams.values(), run.get_spec().id)
    if refuses_retrained_run and not run_prefix:
        _check_single_run(run.name, streams)
    records = streams[choose_run(list(streams), None, run_prefix or next(iter(streams)))] if streams else []
    if round_number is None or round_number >= len(records):
        history.check_complete()
    if not records:
        raise InputError("the run has no committed round yet")
    if round_number is None:
        round_number = len(records) - 1
    if not 0 <= round_number < len(records):
        raise InputError(f"round {round_number} is not committed; the latest round is {len(records) - 1}")
    # The provisioned run must be that of the bundle.
    spec = None if records[0].log_index == 0 else find_committed_spec(records)
    trainer = ServerTrainer((spec or run).training, (spec or run).schema)
    origin = find_model_origin(records, round_number)
    for directory in state_directories:
        if chain := read_state_chain(directory, records, round_number):
            return replace(read_model_blob(trainer.export_model(trainer.load_state(chain))), origin=origin)
    # An expired run keeps only the models of its versions.
    for directory in state_directories if (digest := records[round_number].model) else ():
        if blob := read_stored_blob(directory, str(digest)):
            return replace(read_model_blob(blob), origin=origin)
    blob_directories = [directory / BLOB_DIRECTORY_NAME for directory in state_directories]
    stored_rounds = [
        record.round
        for record in records
        if record.round != round_number and any((path / record.state).exists() for path in blob_directories)
    ]
    raise InputError(
        f"the state of round {round_number} was pruned by [retention] or is damaged; "
        f"the latest stored rounds are {stored_rounds[-20:]}"
    )


def _check_single_run(name: str, streams: Mapping[str, Sequence[CommitRecord]]) -> None:
    """The commit log does not say which version is current, and the first run's model is rarely meant."""
    specs = {run_id: find_committed_spec(records) for run_id, records in streams.items()}
    if len(run_ids := [run_id for run_id, spec in specs.items() if spec is None or spec.name == name]) > 1:
        raise InputError(
            f"model {name!r} has {len(run_ids)} runs, of which {run_ids[-1]} is the latest; "
            "name one with --run. `fallowmere model list` shows the run of the current version"
        )
