"""Reads committed models from the state directories of coordinators and banks, which may be running."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import TypeVar

from fallowmere.bilevel.problem import Arrays
from fallowmere.client.own_model import load_own_parameters
from fallowmere.client.storage import (
    CACHE_DIRECTORY_NAME,
    read_progress,
)
from fallowmere.config import RunConfig
from fallowmere.data.bank import BankData
from fallowmere.data.index import BankIndex
from fallowmere.data.index_loader import use_offline_index
from fallowmere.errors import InputError
from fallowmere.replication.blob_store import BLOB_DIRECTORY_NAME
from fallowmere.replication.state_chain import read_state_chain
from fallowmere.replication.stored_history import read_stored_history
from fallowmere.runs.spec import find_committed_spec, find_model_origin
from fallowmere.runs.streams import choose_run, name_streams
from fallowmere.training.blobs import SharedModel, read_model_blob
from fallowmere.training.client import ClientTrainer
from fallowmere.training.server import ServerTrainer

_Result = TypeVar("_Result")


@dataclass(frozen=True)
class LocalBank:
    """A bank whose data and client state are on this machine."""

    name: str
    data_directory: Path
    state_directory: Path

    def personalize_model(self, model: SharedModel) -> Arrays:
        """Return the parameters with which this bank scores, exactly as its client computes them."""
        private_blob = self._read_private_blob()
        fit_parameters = partial(
            self._use_rows, model, lambda trainer: trainer.personalize_model(model, private_blob)
        )
        return load_own_parameters(model, self.state_directory, self.data_directory, fit_parameters)

    def read_private_arrays(self, model: SharedModel) -> Arrays:
        """Return the parameters that only this bank has."""
        return self._create_trainer(model).read_private_arrays(self._read_private_blob())

    def open_data(self, model: SharedModel) -> BankData:
        """Return this bank's rows under the scaling of `model`."""
        return self._use_rows(model, lambda trainer: trainer.open_bank(model.scaling))

    def _use_rows(self, model: SharedModel, use: Callable[[ClientTrainer], _Result]) -> _Result:
        """Return `use` of a trainer on the complete tables, and call it again if they change meanwhile."""
        return use_offline_index(
            self.data_directory,
            model.header.schema,
            self.state_directory / CACHE_DIRECTORY_NAME,
            lambda index: use(self._create_trainer(model, lambda: index)),
        )

    def _create_trainer(
        self, model: SharedModel, get_index: Callable[[], BankIndex] | None = None
    ) -> ClientTrainer:
        header, cache_directory = model.header, self.state_directory / CACHE_DIRECTORY_NAME
        return ClientTrainer(
            header.settings,
            header.schema,
            self.name,
            self.data_directory,
            cache_directory,
            get_index=get_index,
        )

    def _read_private_blob(self) -> bytes | None:
        progress = read_progress(self.state_directory)
        return None if progress is None else progress.private_state


def read_committed_model(
    run: RunConfig, state_directories: Sequence[Path], round_number: int | None, run_prefix: str | None = None
) -> SharedModel:
    """Return the model of `round_number`, by default the latest, from any of these coordinators.

    The run is the one whose id starts with `run_prefix`, by default the provisioned one.
    """
    history = read_stored_history(state_directories)
    streams = name_streams(history.streams.values(), run.get_spec().id)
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
    for directory in state_directories:
        if chain := read_state_chain(directory, records, round_number):
            model = read_model_blob(trainer.export_model(trainer.load_state(chain)))
            return replace(model, origin=find_model_origin(records, round_number))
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
