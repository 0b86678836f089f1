"""A bank's side of the shared boosted trees; see `stages.trees`."""

import math
from dataclasses import dataclass, replace

import numpy as np

from fallowmere.bilevel.algorithm import Segments
from fallowmere.bilevel.arrays import create_scalar, get_scalar
from fallowmere.bilevel.default.algorithm import Fallowmere
from fallowmere.bilevel.default.outliers import report_disagreement
from fallowmere.bilevel.problem import Arrays
from fallowmere.data.scaling import Scaling
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.models.fraud import FraudModel
from fallowmere.models.fraud.tree_rows import LabelledRows, bin_bank_rows
from fallowmere.privacy.base_tables import decrypt_model
from fallowmere.stages import tree_arrays
from fallowmere.stages.candidates import read_delivered_model
from fallowmere.stages.interface import Bank, BankTask
from fallowmere.stages.states import TreeState
from fallowmere.stages.tree_arrays import (
    BIN_MASSES,
    CATEGORY_COUNTS,
    CATEGORY_RANKS,
    ENTITY_GAINS,
    HESSIAN,
    HISTOGRAMS,
    MAX_FRAUD_MASS,
    QUERIES,
)
from fallowmere.trees.bank import BankState, TrainingRows, advance_bank, compute_upload, initialize_bank
from fallowmere.trees.binning import count_bins, count_categories
from fallowmere.trees.statistics import measure_entity_gains

UPLOAD_ROW_COUNT = 2000
# A bank's Hessians add up to about its fraud count in every round. Without a new secret weight in each, the
# difference of two sums would give the count of a bank that is in only one.
_LOG_WEIGHT_DEVIATION = 0.6


@dataclass
class TreeCache:
    """What a bank keeps in memory between the rounds of one forest. It can always be computed again.

    Attributes:
        last_round: Identifies the forest: the last training round before it.
        weight: 1, or about 0 at a bank whose labels contradict the others'.
    """

    last_round: int
    labelled: LabelledRows | None = None
    weight: float = 1.0
    rows: TrainingRows | None = None
    state: BankState | None = None


@dataclass(frozen=True)
class TreeBank:
    """Implements `BankStage`. The bank's private state does not change."""

    stage: TreeState
    model: FraudModel
    algorithm: Fallowmere
    schema: Schema
    cache: TreeCache

    def compute_upload(self, bank: Bank, task: BankTask) -> tuple[Segments, Arrays]:
        """Return the counts or the histograms of the step."""
        if not task.layout.is_masked:
            raise InputError("the histograms of shared trees are never sent without masks")
        cache = self.cache
        if self.stage.step == "categories":
            labelled = self._get_labelled_rows(bank, task)
            # Private statistics belong to a private head.
            weight = cache.weight * (self.algorithm.head_mode == "local")
            return {
                CATEGORY_COUNTS: count_categories(labelled.ids).ravel(),
                ENTITY_GAINS: weight * measure_entity_gains(labelled.history),
            }, task.private
        rows = self._get_training_rows(bank, task)
        weight = cache.weight * math.exp(_LOG_WEIGHT_DEVIATION * task.rng.normal())
        if self.stage.step == "bins":
            fraud_mass, mass = float(rows.weights @ rows.targets), float(rows.weights.sum())
            return {
                BIN_MASSES: count_bins(rows.bins, rows.compute_balanced_weights()).ravel(),
                HESSIAN: create_scalar(weight * fraud_mass * (1 - fraud_mass / max(mass, 1e-9))),
            }, task.private
        state = cache.state or initialize_bank(rows)
        cache.state = advance_bank(state, rows, tree_arrays.read_trees(task.arrays))
        binning = tree_arrays.read_binning(task.arrays, self.schema)
        plan = tree_arrays.unpack_plan(task.arrays[QUERIES], binning)
        upload = compute_upload(cache.state, rows, plan, UPLOAD_ROW_COUNT, task.rng)
        return {HISTOGRAMS: upload * np.float32(weight) / plan.list_scales()}, task.private

    def _get_labelled_rows(self, bank: Bank, task: BankTask) -> LabelledRows:
        if self.cache.labelled is None:
            scaling = Scaling.from_arrays(task.scaling)
            model = decrypt_model(read_delivered_model(task.arrays), scaling, bank.category_key)[0]
            problem = self.model.create_problem(bank.open_data(scaling))
            self.cache.labelled = problem.label_rows(*self.algorithm.create_fit_inputs(model), task.rng)
            median = get_scalar(task.arrays, "median_disagreement")
            self.cache.weight = report_disagreement(self.cache.labelled.disagreement, median)[1]
        return self.cache.labelled

    def _get_training_rows(self, bank: Bank, task: BankTask) -> TrainingRows:
        if self.cache.rows is None:
            ranks = np.asarray(task.arrays[CATEGORY_RANKS], np.uint8)
            rows = bin_bank_rows(self._get_labelled_rows(bank, task), ranks, self.stage.entity)
            scale = MAX_FRAUD_MASS / max(float(rows.weights @ rows.targets), MAX_FRAUD_MASS)
            self.cache.rows, self.cache.labelled = (
                replace(rows, weights=rows.weights * np.float32(scale)),
                None,
            )
        return self.cache.rows
