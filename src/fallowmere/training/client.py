"""Turns a view and one bank's data into an upload, and a model into predictions."""

import logging
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

import numpy as np

from fallowmere.bilevel.algorithm import WORK_SHARE, Algorithm, Segments, ViewConversion
from fallowmere.bilevel.arrays import create_scalar
from fallowmere.bilevel.default.algorithm import Fallowmere
from fallowmere.bilevel.problem import Arrays
from fallowmere.codec.layout import PayloadError
from fallowmere.codec.payload import encode_abstention, encode_payload
from fallowmere.codec.quantizer import derive_seed
from fallowmere.data.bank import BankData
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.files.layout import TEST
from fallowmere.data.files.snapshot import TableSnapshot
from fallowmere.data.files.watcher import take_bank_snapshot
from fallowmere.data.indexing.index import BankIndex, open_index
from fallowmere.data.indexing.row_cursor import RowCursor
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.events import log_event
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.masking.fixed_point import EncodedUpload, encode_upload
from fallowmere.masking.layout import MaskedLayout
from fallowmere.masking.streams import KeyStream, generate_seed, hash_fields
from fallowmere.models.fraud import FraudModel
from fallowmere.models.fraud.objective import prepare_objectives
from fallowmere.privacy.base_tables import decrypt_model
from fallowmere.privacy.census import FINGERPRINT_SEGMENT, PARENT_SEGMENT, TOKEN_SEGMENT, decrypt_scaling
from fallowmere.privacy.keys import CategoryKey
from fallowmere.privacy.migration import ALIAS_SEGMENT
from fallowmere.stages.bilevel import BilevelBank
from fallowmere.stages.conversion import ConversionBank
from fallowmere.stages.encoding import EncodingBank
from fallowmere.stages.evaluation import EvaluationBank
from fallowmere.stages.interface import NUMERICAL_ERRORS, Bank, BankStage, BankTask
from fallowmere.stages.row_sketch import get_unreported_sketch
from fallowmere.stages.screening import ScreeningBank
from fallowmere.stages.states import (
    ConversionState,
    EncodingState,
    EvaluationState,
    ScreeningState,
    TrainingState,
    TreeState,
)
from fallowmere.stages.tree_bank import TreeBank, TreeCache
from fallowmere.training.blobs import ModelHeader, SharedModel, is_finite, pack_model
from fallowmere.training.job import Learner, check_block_sizes, create_learner, create_rng
from fallowmere.training.job_digests import JobDigests
from fallowmere.training.migration.heads import personalize_default_model
from fallowmere.training.migration.rows import restore_problem
from fallowmere.training.model_probe import ModelProbe
from fallowmere.training.private_blobs import (
    pack_private_state,
    read_private_state,
    read_version_one_private_state,
)
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.views import View
from fallowmere.training.warmup import load_model_kernels

_logger = logging.getLogger(__name__)
_Encoded = TypeVar("_Encoded")
_PUBLIC_SEGMENTS = {TOKEN_SEGMENT, FINGERPRINT_SEGMENT, PARENT_SEGMENT, ALIAS_SEGMENT}


class ClientTrainer:
    """One bank's side of training. Between calls it holds only `row_cursor` and what it can compute again."""

    def __init__(
        self,
        settings: TrainingSettings,
        schema: Schema,
        bank_id: str,
        bank_directory: Path,
        cache_directory: Path,
        learner: Learner | None = None,
        *,
        category_key: CategoryKey | None = None,
        get_index: Callable[[], BankIndex] | None = None,
    ) -> None:
        """Train `learner`, or by default the model and the algorithm that `settings` names.

        `get_index` returns the rows to use. By default that is the complete index, which is reproducible.
        """
        self._category_key = category_key
        self._get_index = get_index or partial(open_index, bank_directory, schema, cache_directory)
        self._settings = settings
        self._schema = schema
        self._bank_id = bank_id
        self._bank_directory = bank_directory
        self._job = JobDigests(settings, schema)
        self._learner = learner or create_learner(settings, schema)
        self._probe = ModelProbe(settings.model, self._learner.model, schema)
        self._tree_cache: TreeCache | None = None
        self.row_cursor = RowCursor()
        self._opened_bank: tuple[object, BankData] | None = None

    def train_on_view(
        self,
        view: View,
        private_state: bytes | None,
        attempt: int = 0,
        work_share: float = 1.0,
        has_lost_state: bool = False,
    ) -> tuple[bytes, bytes]:
        """Return the payload, and the private state to adopt if the payload is applied.

        The result is determined by the seed, the bank's id and data, and the arguments. Each `attempt` at a
        round gives another payload. If the update is not finite, the payload is an abstention.
        A `work_share` below 1 asks the algorithm for that share of its usual work. `has_lost_state` tells it
        that the bank has contributed before, although there is no `private_state`.
        """
        header = view.header
        if header.layout.is_masked:
            raise ValueError(f"round {header.round + 1} is masked, so it needs train_masked")
        seed_parts: tuple[int | str, ...] = (self._bank_id, header.round, *([attempt] if attempt else []))
        seed = derive_seed(self._settings.seed, "encode", *seed_parts)
        rng = create_rng(self._settings.seed, "update", *seed_parts)
        encode_segments = partial(encode_payload, header.layout, seed=seed)
        payload, next_state = self._run_task(
            view, private_state, rng, work_share, has_lost_state, encode_segments
        )
        return payload or encode_abstention(header.layout), next_state

    def train_masked(
        self,
        view: View,
        private_state: bytes | None,
        work_share: float = 1.0,
        has_lost_state: bool = False,
        secret: bytes | None = None,
    ) -> tuple[EncodedUpload | None, bytes]:
        """Like `train_on_view`, for a masked layout. Return the argument of `Masker.mask_encoded`.

        That is None if the update is not finite. Each call draws its batches and its rounding from a new
        secret, so no server can predict them. Only the simulator passes a `secret`, to be reproducible.
        Each call also advances `row_cursor`, so that the batches have rows that earlier ones lacked.
        """
        header = view.header
        public_names = {segment.name for segment in header.layout.segments if segment.is_public}
        if exposed_names := sorted(public_names - _PUBLIC_SEGMENTS):
            raise InputError(f"the masked layout of round {header.round + 1} leaves {exposed_names} unmasked")
        seed = hash_fields("update", secret or generate_seed(), self._bank_id, header.round)
        rng = np.random.default_rng(int.from_bytes(hash_fields("batches", seed)))
        encode_segments = partial(
            encode_upload, MaskedLayout(header.layout), stream=KeyStream(seed, "rounding")
        )
        return self._run_task(view, private_state, rng, work_share, has_lost_state, encode_segments)

    def prepare_rounds(self, view: View, private_state: bytes | None) -> None:
        """Compile and compute now what the rounds from `view` on would wait for.

        It changes no upload, except that a new secret draws the rows with which the trees' labels are fitted.
        """
        load_model_kernels(self._settings, is_scoring=False)
        is_default = isinstance(self._learner.algorithm, Fallowmere) and isinstance(
            self._learner.model, FraudModel
        )
        if is_default and isinstance(view.stage, TrainingState):
            bank = self._create_bank(view)
            with self._learner.limit_threads(), np.errstate(all="ignore"):
                prepare_objectives(bank.open_data(Scaling.from_arrays(view.scaling)))
                get_unreported_sketch(bank, self.read_private_arrays(private_state))
        if isinstance(view.stage, TreeState):
            self._prepare_trees(view)

    def _prepare_trees(self, view: View) -> None:
        self._job.check_digest("view", view.header.job)
        stage, rng = self._create_stage(view), np.random.default_rng(int.from_bytes(generate_seed()))
        assert isinstance(stage, TreeBank)
        task = BankTask(view.header.layout, view.arrays, view.scaling, {}, rng)
        # The round then prepares the rows itself, and reports the error if that fails too.
        with self._learner.limit_threads(), np.errstate(all="ignore"), suppress(*NUMERICAL_ERRORS):
            stage.prepare_upload(self._create_bank(view), task)

    def prepare_batches(
        self, view: View, private_state: bytes | None, secret: bytes | None = None, work_share: float = 1.0
    ) -> None:
        """Choose `work_share` of the rows of one later `train_masked`, by their scores under `view`.

        `view` must be committed. `private_state` may be that of a pending payload. Only tests and benchmarks
        pass a `secret`.
        """
        if not (isinstance(view.stage, TrainingState) and view.header.layout.is_masked):
            return
        learner = self._learner.resize(view.header.dimensions)
        if not (
            isinstance(learner.algorithm, Fallowmere) and learner.dimensions and learner.dimensions.is_large
        ):
            return
        self._job.check_digest("view", view.header.job)
        arrays, scaling = decrypt_model(view.arrays, Scaling.from_arrays(view.scaling), self._category_key)
        problem = learner.model.create_problem(self.open_bank(scaling, self.row_cursor))
        seed = hash_fields("prepared batches", secret or generate_seed(), self._bank_id, view.header.round)
        private, rng = self.read_private_arrays(private_state), np.random.default_rng(int.from_bytes(seed))
        # The round then chooses its rows itself, and reports the error if that fails too.
        with learner.limit_threads(), np.errstate(all="ignore"), suppress(*NUMERICAL_ERRORS):
            learner.algorithm.prepare_client(
                arrays | {WORK_SHARE: create_scalar(work_share)}, private, problem, rng
            )

    def read_private_arrays(self, private_state: bytes | None) -> Arrays:
        """Return the parameters that only this bank has."""
        return read_private_state(self._job, self._learner, private_state)

    def export_view_model(self, view: View) -> Buffer:
        """Return a model blob with the parameters of `view`, whose `arrays` must not be empty."""
        header = ModelHeader(
            self._settings, self._schema, view.header.round, view.header.dimensions, view.header.probe_scores
        )
        algorithm = self._learner.resize(header.dimensions).algorithm
        return pack_model(header, _get_view_model(algorithm, view.arrays), view.scaling, view.table_widths)

    def personalize_model(self, model: SharedModel, private_state: bytes | None) -> Arrays:
        """Return the parameters with which this bank scores: its own head, calibrated to its fraud rate.

        The head is fitted here, so a bank that never took part in a round gets one too.
        """
        model = model.decrypt_vocabulary(self._category_key)
        learner = self._learner.resize(model.header.dimensions)
        check_block_sizes(self._settings, learner.model, model.parameters)
        self._probe.check_scores(model.header.probe_scores)
        bank = self.open_bank(model.scaling)
        problem = learner.model.create_problem(bank)
        if model.version_one_arrays is not None:
            problem = restore_problem(problem, self._bank_directory)
        private = self.read_private_arrays(private_state)
        rng = create_rng(self._settings.seed, "personalize", self._bank_id)
        with learner.limit_threads():
            if model.version_one_arrays is not None and self._settings.algorithm == "default":
                parameters = personalize_default_model(
                    model.parameters | model.version_one_arrays,
                    read_version_one_private_state(private_state),
                    self._settings.head_mode == "local",
                    problem,
                    rng,
                )
            else:
                parameters = learner.algorithm.personalize(model.parameters, private, problem, rng)
            own = problem.calibrate(parameters)
        return own | bank.train.scaling.list_own_arrays(model.scaling)

    def write_predictions(
        self, model: SharedModel, parameters: Arrays, output_path: Path, table: TableSnapshot | None = None
    ) -> None:
        """Score the bank's test table, or its version `table`, with the result of `personalize_model`."""
        # Imported here so that an idle client does not load pyarrow.
        from fallowmere.data.reader import iterate_rows, write_scores

        table = table or take_bank_snapshot(self._bank_directory, TEST)
        if not table.files:
            _rename_outdated_predictions(output_path)
            return
        learner = self._learner.resize(model.header.dimensions)
        check_block_sizes(self._settings, learner.model, parameters)
        self._probe.check_scores(model.header.probe_scores)
        scaling = decrypt_scaling(model.scaling, self._category_key).restore_null_codes(parameters)
        batches = iterate_rows(table, self._schema, scaling)
        output_path.parent.mkdir(parents=True, exist_ok=True)
        with learner.limit_threads():
            write_scores(output_path, (learner.model.score(parameters, rows) for rows in batches))

    def open_bank(self, scaling: Scaling, cursor: RowCursor | None = None) -> BankData:
        """Return the bank's labelled rows under `scaling`.

        It is the same object while the index and `scaling` stay equal, so the results of
        `fallowmere.models.bank_cache` and the prepared batches outlast a round and a new page.
        """
        index, scaling = self._get_index(), decrypt_scaling(scaling, self._category_key)
        digests = {name: compute_digest(array.tobytes()) for name, array in scaling.to_arrays().items()}
        key = index, cursor, digests
        if (opened := self._opened_bank) is None or opened[0] != key:
            self._opened_bank = opened = key, BankData.from_index(index, scaling, cursor)
        elif index.pages or opened[1].train.pages:
            opened[1].set_pages(index.pages)
        return opened[1]

    def _run_task(
        self,
        view: View,
        private_state: bytes | None,
        rng: np.random.Generator,
        work_share: float,
        has_lost_state: bool,
        encode_segments: Callable[[Segments], _Encoded],
    ) -> tuple[_Encoded | None, bytes]:
        """Return the encoded upload, or None if it is not finite, and the next private state."""
        header = view.header
        self._job.check_digest("view", header.job)
        private = self.read_private_arrays(private_state)
        task = BankTask(header.layout, view.arrays, view.scaling, private, rng, work_share, has_lost_state)
        try:
            stage, bank = self._create_stage(view), self._create_bank(view)
            with self._learner.limit_threads(), np.errstate(all="ignore"):
                upload, next_private = stage.compute_upload(bank, task)
                if not is_finite(next_private):
                    raise FloatingPointError("the private state contains NaN or infinity")
                return encode_segments(upload), pack_private_state(self._job, next_private)
        except (PayloadError, *NUMERICAL_ERRORS) as error:
            if isinstance(error, PayloadError) and error.kind != "non_finite":
                raise
            log_event("update_not_finite", base_round=header.round, cause=repr(error))
            return None, pack_private_state(self._job, private)

    def _create_bank(self, view: View) -> Bank:
        cursor = self.row_cursor if view.header.layout.is_masked else None
        return Bank(self._get_index, partial(self.open_bank, cursor=cursor), self._category_key)

    def _create_stage(self, view: View) -> BankStage:
        if not isinstance(view.stage, TreeState):
            self._tree_cache = None
        match stage := view.stage:
            case ConversionState():
                return ConversionBank()
            case EncodingState():
                return EncodingBank(stage)
            case ScreeningState():
                return ScreeningBank(stage)
            case TrainingState():
                learner = self._get_checked_learner(view)
                return BilevelBank(learner.model, learner.algorithm)
            case EvaluationState():
                learner = self._get_checked_learner(view)
                assert isinstance(learner.algorithm, Fallowmere)
                return EvaluationBank(stage, learner.model, learner.algorithm)
            case TreeState():
                learner = self._get_checked_learner(view)
                assert isinstance(learner.algorithm, Fallowmere)
                assert isinstance(learner.model, FraudModel)
                if self._tree_cache is None or self._tree_cache.last_round != stage.evaluation.last_round:
                    self._tree_cache = TreeCache(stage.evaluation.last_round)
                return TreeBank(stage, learner.model, learner.algorithm, self._schema, self._tree_cache)

    def _get_checked_learner(self, view: View) -> Learner:
        """Return the learner of `view`, or raise `InputError` if a custom model no longer fits it."""
        learner = self._learner.resize(view.header.dimensions)
        if learner.dimensions is None:
            check_block_sizes(self._settings, learner.model, _get_view_model(learner.algorithm, view.arrays))
            self._probe.check_scores(view.header.probe_scores)
        return learner


def _get_view_model(algorithm: Algorithm, arrays: Arrays) -> Arrays:
    return algorithm.get_view_model(arrays) if isinstance(algorithm, ViewConversion) else arrays


def _rename_outdated_predictions(path: Path) -> None:
    """Keep the scores of an earlier model or table at `path` from being taken for the current ones."""
    if path.is_file():
        renamed = path.replace(path.with_name(f"{path.name}.outdated"))
        _logger.warning("there is no test table; the earlier predictions are now in %r", str(renamed))
