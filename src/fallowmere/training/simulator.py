"""Rounds in one process, with the trainers and the codec of a real cluster and no network.

simulator = Simulator(settings, data_directory, cache_directory)
for _ in range(100):
    simulator.run_round(simulator.draw_cohort(30))
print(simulator.evaluate().mean_average_precision, max(simulator.uploaded_bytes.values()))
"""

import random
from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path
from typing import TypeAlias, cast

import numpy as np

from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.payload import is_abstention
from fallowmere.codec.view_parts import select_parts
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.files.layout import TEST, find_table, list_banks
from fallowmere.data.reader import has_labels, iterate_rows
from fallowmere.data.rows import Rows
from fallowmere.data.schema import SCHEMA_FILE_NAME, load_schema
from fallowmere.hashing import Buffer
from fallowmere.masking.fixed_point import EncodedUpload
from fallowmere.masking.masked_sum import UploadSum, add_encoded_uploads
from fallowmere.masking.streams import hash_fields
from fallowmere.privacy.keys import CategoryKey
from fallowmere.protocol.selection import Selector
from fallowmere.protocol.settings import get_default_cohort_size
from fallowmere.training.aggregations import choose_aggregations
from fallowmere.training.blobs import SharedModel, read_model_blob
from fallowmere.training.client import ClientTrainer
from fallowmere.training.job import Learner, create_learner, create_rng, is_large_consortium
from fallowmere.training.quality import Quality, compute_bank_quality, has_both_classes, summarize_quality
from fallowmere.training.server import ServerTrainer
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.state import ServerState
from fallowmere.training.views import View
from fallowmere.training.warmup import load_codec_kernels, load_model_kernels

BankResult: TypeAlias = tuple[bytes | EncodedUpload | None, bytes]


class Simulator:
    """A consortium whose caller chooses each round's cohort. As on a cluster, round 1 fits the scaling.

    Attributes:
        learner: That of the last round. Screening gives the model new dimensions.
        round: The number of committed rounds.
        result: What the last round committed.
        state: The state after it.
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
        *,
        round_count: int | None = None,
        category_key: CategoryKey | None = None,
        parent: Buffer | None = None,
        baseline: Buffer | None = None,
        is_masked: bool = False,
        has_trees: bool = False,
        cohort_size: int | None = None,
    ) -> None:
        """Train `learner`, or by default the model and the algorithm that `settings` names.

        The evaluation ends with round `round_count`. By default it follows the algorithm's convergence, and
        its last round has the metric `converged`. By default, `category_key` follows from the seed.
        With `is_masked`, the stages that a cluster masks have the masked codec, planned for `cohort_size`.
        The masks themselves are left out, because they cancel exactly. `has_trees` needs `is_masked`.
        """
        load_codec_kernels(settings)
        load_model_kernels(settings)
        self.schema = load_schema(data_directory / SCHEMA_FILE_NAME)
        self.bank_ids = list_banks(data_directory)
        bank_count = len(self.bank_ids)
        cohort_size = cohort_size or min(get_default_cohort_size(bank_count), bank_count)
        self.learner = learner or create_learner(
            settings, self.schema, is_large_consortium(bank_count, cohort_size)
        )
        aggregations = choose_aggregations(settings, self.schema, has_trees=has_trees) if is_masked else {}
        self.server = ServerTrainer(
            settings,
            self.schema,
            self.learner,
            round_count=round_count,
            masked_stages=[name for name, aggregation in aggregations.items() if aggregation == "masked"],
            cohort_size=cohort_size,
        )
        self._secret = hash_fields("simulator", settings.seed)
        self.category_key = category_key or CategoryKey.from_seed(settings.seed)
        self.server.key_fingerprint = self.category_key.fingerprint
        self.clients = {
            bank_id: ClientTrainer(
                settings,
                self.schema,
                bank_id,
                data_directory / bank_id,
                cache_directory / bank_id,
                self.learner,
                category_key=self.category_key,
            )
            for bank_id in self.bank_ids
        }
        self.round = 0
        self.result = self.server.create_initial_round(parent=parent, baseline=baseline)
        self.state = ServerState()
        self.state.apply_result(self.result)
        self.private_states: dict[str, bytes] = {}
        self.selection_counts: Counter[str] = Counter()
        self.uploaded_bytes: Counter[str] = Counter()
        self.downloaded_bytes: Counter[str] = Counter()
        self._data_directory = data_directory
        self._rng = create_rng(settings.seed, "cohorts")
        self._selector = Selector(random.Random(settings.seed), self.bank_ids)
        self._cached_rounds: dict[str, int] = {}
        self._test_rows: dict[str, list[Rows]] = {}

    def draw_cohort(self, size: int, dropout_rate: float = 0, absent: Collection[str] = ()) -> list[str]:
        """Select `size` banks that are not `absent`, as a leader does, and return those that do not drop out.

        At least one bank remains.
        """
        selected = self._selector.select_cohort(size, lambda bank_id: bank_id not in absent)
        self.selection_counts.update(selected)
        return [bank_id for bank_id in selected if self._rng.random() >= dropout_rate] or selected[:1]

    def get_view(self) -> View:
        """Return the view on which the next round trains. Its tables change with that round's commit."""
        return self.state.publisher.get_view()

    def train_bank(self, bank_id: str, view: View) -> BankResult:
        """Return the upload of `bank_id` for `view`, or None if it abstains, and its next private state."""
        client, private_state = self.clients[bank_id], self.private_states.get(bank_id)
        if view.header.layout.is_masked:
            return client.train_masked(view, private_state, secret=self._secret)
        payload, next_state = client.train_on_view(view, private_state)
        return None if is_abstention(payload) else payload, next_state

    def run_round(
        self, cohort: Sequence[str], results: Iterable[BankResult] | None = None
    ) -> dict[str, float]:
        """Commit one round with each bank of `cohort` that does not abstain, and return its metrics.

        `results` has each bank's `train_bank`, if the caller has computed them.
        """
        view, parts, layout = self.get_view(), self.state.publisher.get_part_blobs(), self.result.layout
        uploads, private_states = [], {}
        results = (self.train_bank(bank_id, view) for bank_id in cohort) if results is None else results
        for bank_id, (upload, private_state) in zip(cohort, results, strict=True):
            digests = select_parts(self.result.view_parts, self._cached_rounds.get(bank_id, -1))
            self.downloaded_bytes[bank_id] += len(self.result.view) + sum(
                len(parts[digest]) for digest in digests
            )
            self._cached_rounds[bank_id] = self.round
            if upload is not None:
                uploads.append(upload)
                private_states[bank_id] = private_state
                self.uploaded_bytes[bank_id] += layout.payload_size
        total: UploadSum = IntegerSum(layout)
        if layout.is_masked:
            total = add_encoded_uploads(layout, cast(list[EncodedUpload], uploads))
        else:
            for payload in cast(list[bytes], uploads):
                total.add_payload(payload)
        metrics = self.commit_sum(total)
        if self.result.is_applied:
            self.private_states |= private_states
        if not view.arrays:
            self._test_rows.clear()
        return metrics

    def commit_sum(self, total: UploadSum) -> dict[str, float]:
        """Commit the round that merges `total`, and return its metrics."""
        self.result = self.server.merge_round(self.state, total, total.payload_count)
        self.state.apply_result(self.result)
        self.learner = self.learner.resize(self.state.header.dimensions)
        self.round += 1
        return self.result.metrics

    def get_model(self) -> SharedModel:
        """Return the shared model of the last round, with its vocabulary decrypted."""
        return read_model_blob(self.server.export_model(self.state)).decrypt_vocabulary(self.category_key)

    def evaluate(self, bank_ids: Iterable[str] | None = None) -> Quality:
        """Score the labelled test rows of `bank_ids`, by default of all banks. The rows stay in memory."""
        model = self.get_model()
        learner = self.learner.resize(model.header.dimensions)
        banks = {}
        for bank_id in self.bank_ids if bank_ids is None else bank_ids:
            batches = self._get_test_rows(bank_id, model.scaling)
            if batches and has_both_classes(labels := np.concatenate([rows.label > 0 for rows in batches])):
                parameters = self.clients[bank_id].personalize_model(model, self.private_states.get(bank_id))
                with learner.limit_threads():
                    scores = np.concatenate([learner.model.score(parameters, rows) for rows in batches])
                banks[bank_id] = compute_bank_quality(labels, scores)
        return summarize_quality(banks)

    def _get_test_rows(self, bank_id: str, scaling: Scaling) -> list[Rows]:
        if bank_id not in self._test_rows:
            path = find_table(self._data_directory / bank_id, TEST)
            scaling = self.clients[bank_id].open_bank(scaling).train.scaling
            self._test_rows[bank_id] = (
                list(iterate_rows(path, self.schema, scaling, with_label=True))
                if path is not None and has_labels(path, self.schema)
                else []
            )
        return self._test_rows[bank_id]
