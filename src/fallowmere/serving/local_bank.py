"""A bank's rows and private state, for a process other than its client."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Self, TypeVar

from fallowmere.bilevel.problem import Arrays
from fallowmere.client.bank_run import BankRun
from fallowmere.client.own_model import load_own_parameters
from fallowmere.client.storage import CACHE_DIRECTORY_NAME, read_progress
from fallowmere.data.bank import BankData
from fallowmere.data.indexing.index import BankIndex
from fallowmere.data.indexing.index_loader import use_offline_index
from fallowmere.training.blobs import SharedModel
from fallowmere.training.client import ClientTrainer

_Result = TypeVar("_Result")


@dataclass(frozen=True)
class LocalBank:
    """A bank whose data and client state are on this machine.

    Attributes:
        state_directory: The directory of one run.
        cache_directory: That of the run's schema, if it is not in `state_directory`.
    """

    name: str
    data_directory: Path
    state_directory: Path
    cache_directory: Path | None = None

    @classmethod
    def from_run(cls, run: BankRun) -> Self:
        """Return the bank with its state of `run`."""
        return cls(run.node.name, run.node.require_data_directory(), run.directory, run.cache_directory)

    def get_cache_directory(self) -> Path:
        """Return the directory of the client's index."""
        return self.cache_directory or self.state_directory / CACHE_DIRECTORY_NAME

    def personalize_model(self, model: SharedModel) -> Arrays:
        """Return the parameters with which this bank scores, exactly as its client computes them."""
        private_blob = self._read_private_blob()
        fit_parameters = partial(
            self._use_rows, model, lambda trainer: trainer.personalize_model(model, private_blob)
        )
        return load_own_parameters(
            model, self.state_directory, self.data_directory, fit_parameters, self.get_cache_directory()
        )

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
            self.get_cache_directory(),
            lambda index: use(self._create_trainer(model, lambda: index)),
        )

    def _create_trainer(
        self, model: SharedModel, get_index: Callable[[], BankIndex] | None = None
    ) -> ClientTrainer:
        header, cache_directory = model.header, self.get_cache_directory()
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
