"""A simulated run that keeps each bank's payload. It also runs on release 8a9433c, to show its leak."""

from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.privacy.data import Tally
from fallowmere.bilevel.problem import EMBEDDING, Arrays
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.training.blobs import read_model_blob
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

IS_FIRST_RELEASE = not hasattr(Simulator, "commit_sum")

Segments = dict[str, np.ndarray | Tally]


@dataclass(frozen=True)
class RecordedRound:
    """What the servers decode in one round.

    Attributes:
        solo_parameters: For some banks, the model that would result from merging that bank's upload alone.
    """

    uploads: dict[str, Segments]
    total: Segments
    solo_parameters: dict[str, Arrays]


class RecordedRun:
    """A `Simulator` whose payloads are decoded as an aggregator can decode them."""

    def __init__(self, settings: TrainingSettings, data_directory: Path, cache_directory: Path) -> None:
        self.simulator = Simulator(settings, data_directory, cache_directory)
        self.table_row_counts: dict[str, int] = {}
        self._payloads: dict[str, bytes] = {}
        self._solo_banks: set[str] = set()
        self._solo_parameters: dict[str, Arrays] = {}
        for bank, client in self.simulator.clients.items():
            client.train_on_view = partial(self._record_payload, bank, client.train_on_view)

    def run_round(self, cohort_size: int, solo_banks: set[str]) -> RecordedRound:
        """Commit a round. Those of `solo_banks` that take part get `RecordedRound.solo_parameters`."""
        self._payloads, self._solo_parameters, self._solo_banks = {}, {}, solo_banks
        self._layout = (self.simulator.snapshot if IS_FIRST_RELEASE else self.simulator.result).layout
        self.simulator.run_round(self.simulator.draw_cohort(cohort_size))
        uploads = {bank: self._decode_payloads([payload]) for bank, payload in self._payloads.items()}
        return RecordedRound(
            uploads, self._decode_payloads([*self._payloads.values()]), self._solo_parameters
        )

    def find_census_ids(self, tokens: np.ndarray) -> np.ndarray:
        """Return the ids of those of `tokens` that are in the vocabulary, as a server can."""
        is_listed = np.isin(self.simulator.state.scaling["vocabulary_tokens"], tokens)
        return len(self.simulator.schema.categorical) + np.flatnonzero(is_listed)

    def _record_payload(self, bank: str, train_on_view, *arguments) -> tuple[bytes, bytes]:
        payload, private_state = train_on_view(*arguments)
        self._payloads[bank] = payload
        if bank in self._solo_banks:
            self._solo_parameters[bank] = read_model_blob(self._merge_alone(payload)).parameters
        return payload, private_state

    def _merge_alone(self, payload: bytes) -> bytes:
        server, total = self.simulator.server, self._sum_payloads([payload])
        if IS_FIRST_RELEASE:
            return server.get_model_blob(server.merge(self.simulator.snapshot.state, total, 1).state)
        return server.export_model(self.simulator.state, server.merge_round(self.simulator.state, total, 1))

    def _sum_payloads(self, payloads: list[bytes]) -> IntegerSum:
        total = IntegerSum(self._layout)
        for payload in payloads:
            total.add_payload(payload)
        return total

    def _decode_payloads(self, payloads: list[bytes]) -> Segments:
        decoded, segments = self._sum_payloads(payloads).decode(), {}
        for segment in self._layout.segments:
            name, values = segment.name, decoded[segment.name]
            if not isinstance(values, np.ndarray):
                values = Tally(values.indices, values.values)
            elif name == EMBEDDING:
                width = self.simulator.learner.model.network.embedding_width
                indices = np.unique(np.flatnonzero(values != 0) // width)
                values = Tally(indices, values.reshape(-1, width)[indices])
            if isinstance(values, Tally):
                self.table_row_counts[name] = segment.size // values.sums.shape[1]
            segments[name] = values
        return segments
