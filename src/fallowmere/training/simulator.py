"""Rounds in one process, with the trainers and the codec of a real cluster and no network.

simulator = Simulator(settings, data_directory, cache_directory)
for _ in range(100):
    simulator.run_round(simulator.draw_cohort(30))
print(simulator.evaluate().mean_average_precision, max(simulator.uploaded_bytes.values()))
"""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path

import numpy as np

from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.data.layout import TEST, find_table, list_banks
from fallowmere.data.reader import has_labels, iterate_rows
from fallowmere.data.rows import Rows
from fallowmere.data.scaling import Scaling
from fallowmere.data.schema import SCHEMA_FILE_NAME, load_schema
from fallowmere.training.blobs import SharedModel, read_model_blob
from fallowmere.training.client import ClientTrainer
from fallowmere.training.job import Learner, create_learner, create_rng
from fallowmere.training.quality import Quality, compute_bank_quality, has_both_classes, summarize_quality
from fallowmere.training.server import ServerTrainer
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.views import decode_view


class Simulator:
    """A consortium whose caller chooses each round's cohort. As on a cluster, round 1 fits the scaling.

    Attributes:
        round: The number of committed rounds.
        snapshot: The result of the last round.
        private_states: The private state of each bank that has contributed.
        selection_counts: How often `draw_cohort` has selected each bank, dropouts included.
        uploaded_bytes: The payload bytes that each bank has sent, without protocol overhead.
        downloaded_bytes: The view bytes that each bank has received.
    """

    def __init__(
        self,
        settings: TrainingSettings,
        data_directory: Path,
        cache_directory: Path,
        learner: Learner | None = None,
    ) -> None:
        """Train `learner`, or by default the model and the algorithm that `settings` names."""
        self.schema = load_schema(data_directory / SCHEMA_FILE_NAME)
        self.bank_ids = list_banks(data_directory)
        self.learner = learner or create_learner(settings, self.schema)
        self.server = ServerTrainer(settings, self.schema, self.learner)
        self.clients = {
            bank_id: ClientTrainer(
                settings,
                self.schema,
                bank_id,
                data_directory / bank_id,
                cache_directory / bank_id,
                self.learner,
            )
            for bank_id in self.bank_ids
        }
        self.round = 0
        self.snapshot = self.server.initialize()
        self.private_states: dict[str, bytes] = {}
        self.selection_counts: Counter[str] = Counter()
        self.uploaded_bytes: Counter[str] = Counter()
        self.downloaded_bytes: Counter[str] = Counter()
        self._data_directory = data_directory
        self._rng = create_rng(settings.seed, "cohorts")
        self._test_rows: dict[str, list[Rows]] = {}

    def draw_cohort(self, size: int, dropout_rate: float = 0, absent: Collection[str] = ()) -> list[str]:
        """Select `size` banks that are not `absent`, and return those that do not drop out.

        The banks selected least often go first, in random order. At least one bank remains.
        """
        shuffled = [self.bank_ids[index] for index in self._rng.permutation(len(self.bank_ids))]
        present = [bank_id for bank_id in shuffled if bank_id not in absent]
        selected = sorted(present, key=self.selection_counts.__getitem__)[:size]
        self.selection_counts.update(selected)
        return [bank_id for bank_id in selected if self._rng.random() >= dropout_rate] or selected[:1]

    def run_round(self, cohort: Sequence[str]) -> dict[str, float]:
        """Commit one round with a contribution from each bank of `cohort`, and return its metrics."""
        view = decode_view(self.snapshot.view)
        total = IntegerSum(self.snapshot.layout)
        for bank_id in cohort:
            payload, self.private_states[bank_id] = self.clients[bank_id].train_on_view(
                view, self.private_states.get(bank_id)
            )
            total.add_payload(payload)
            self.uploaded_bytes[bank_id] += len(payload)
            self.downloaded_bytes[bank_id] += len(self.snapshot.view)
        self.snapshot = self.server.merge(self.snapshot.state, total, len(cohort))
        self.round += 1
        if not view.scaling:
            self._test_rows.clear()
        return self.snapshot.metrics

    def get_model(self) -> SharedModel:
        """Return the shared model of the last round."""
        return read_model_blob(self.server.get_model_blob(self.snapshot.state))

    def evaluate(self, bank_ids: Iterable[str] | None = None) -> Quality:
        """Score the labelled test rows of `bank_ids`, by default of all banks. The rows stay in memory."""
        model = self.get_model()
        banks = {}
        for bank_id in self.bank_ids if bank_ids is None else bank_ids:
            batches = self._get_test_rows(bank_id, model.scaling)
            if batches and has_both_classes(labels := np.concatenate([rows.label > 0 for rows in batches])):
                parameters = self.clients[bank_id].personalize_model(model, self.private_states.get(bank_id))
                with self.learner.limit_threads():
                    scores = np.concatenate([self.learner.model.score(parameters, rows) for rows in batches])
                banks[bank_id] = compute_bank_quality(labels, scores)
        return summarize_quality(banks)

    def _get_test_rows(self, bank_id: str, scaling: Scaling) -> list[Rows]:
        if bank_id not in self._test_rows:
            path = find_table(self._data_directory / bank_id, TEST)
            self._test_rows[bank_id] = (
                list(iterate_rows(path, self.schema, scaling, with_label=True))
                if path is not None and has_labels(path, self.schema)
                else []
            )
        return self._test_rows[bank_id]
