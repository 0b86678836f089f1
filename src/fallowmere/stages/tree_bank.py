"""A bank's side of the shared boosted trees; see `stages.trees`."""

import math
from dataclasses import dataclass, replace

import numpy as np

from fallowmere.bilevel.algorithm import Segments
from fallowmere.bilevel.arrays import create_scalar, get_scalar
from fallowmere.bilevel.default.algorithm import Fallowmere
from fallowmere.bilevel.default.outliers import report_disagreement
from fallowmere.bilevel.problem import Arrays
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.models.fraud import FraudModel
from fallowmere.models.fraud.tree_inputs import BinnedInputs, TreeInputs, bin_tree_inputs, create_tree_inputs
from fallowmere.privacy.base_tables import decrypt_model
from fallowmere.stages import tree_arrays
from fallowmere.stages.candidates import DELIVERED, read_delivered_model
from fallowmere.stages.interface import Bank, BankTask
from fallowmere.stages.states import TreeState
from fallowmere.stages.tree_arrays import (
    BIN_MASSES,
    CATEGORY_COUNTS,
    CATEGORY_RANKS,
    ENTITY_GAINS,
    GAIN_TERMS,
    HESSIAN,
    HISTOGRAMS,
    NETWORK,
    QUERIES,
)
from fallowmere.trees.bank import BankState, advance_bank, compute_upload, initialize_bank
from fallowmere.trees.binning import count_bins, count_categories
from fallowmere.trees.gain_test import compute_gain_terms
from fallowmere.trees.kernels import load_tree_kernel
from fallowmere.trees.statistics import compute_gain_shares, measure_entity_gains
from fallowmere.trees.tree import compute_logits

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
    inputs: TreeInputs | None = None
    weight: float = 1.0
    binned: BinnedInputs | None = None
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
            labelled = self._get_inputs(bank, task).labelled
            # Private statistics belong to a private head.
            weight = cache.weight * (self.algorithm.head_mode == "local")
            shares = compute_gain_shares(labelled.ids, labelled.weights * labelled.targets)
            return {
                CATEGORY_COUNTS: count_categories(labelled.ids).ravel(),
                ENTITY_GAINS: weight * shares * measure_entity_gains(labelled.create_history()),
            }, task.private
        binned = self._get_binned_inputs(bank, task)
        rows = binned.training
        weight = cache.weight * math.exp(_LOG_WEIGHT_DEVIATION * task.rng.normal())
        if self.stage.step == "bins":
            fraud_mass, mass = float(rows.weights @ rows.targets), float(rows.weights.sum())
            return {
                BIN_MASSES: count_bins(rows.bins, rows.compute_balanced_weights()).ravel(),
                HESSIAN: create_scalar(weight * fraud_mass * (1 - fraud_mass / max(mass, 1e-9))),
            }, task.private
        trees = tree_arrays.read_trees(task.arrays)
        cache.state = advance_bank(cache.state or initialize_bank(rows), rows, trees)
        binning = tree_arrays.read_binning(task.arrays, self.schema)
        plan = tree_arrays.unpack_plan(task.arrays[QUERIES], binning)
        histograms = compute_upload(cache.state, rows, plan, UPLOAD_ROW_COUNT, task.rng)
        upload = {HISTOGRAMS: histograms * np.float32(weight) / plan.list_scales()}
        if self.stage.has_gain_test:
            logits = compute_logits(trees, binned.held_out)
            upload[GAIN_TERMS] = compute_gain_terms(binned.residuals, logits, weight)
        return upload, task.private

    def prepare_upload(self, bank: Bank, task: BankTask) -> None:
        """Fill `cache` as far as the view of `task` allows, so that a later round has little left to do."""
        for name in ("leaves", "histograms"):
            load_tree_kernel(name)
        if self.stage.step == "categories":
            self._get_inputs(bank, task)
            return
        rows, state = self._get_binned_inputs(bank, task).training, self.cache.state
        trees = tree_arrays.read_trees(task.arrays)
        if state is None or state.tree_count < len(trees):
            self.cache.state = advance_bank(state or initialize_bank(rows), rows, trees)

    def _get_inputs(self, bank: Bank, task: BankTask) -> TreeInputs:
        if self.cache.inputs is None:
            scaling = Scaling.from_arrays(task.scaling)
            network = {DELIVERED: task.arrays[NETWORK]} if NETWORK in task.arrays else {}
            model = decrypt_model(read_delivered_model(task.arrays | network), scaling, bank.category_key)[0]
            problem = self.model.create_problem(bank.open_data(scaling))
            point, context = self.algorithm.create_fit_inputs(model)
            median = get_scalar(task.arrays, "median_disagreement")
            context = replace(context, median_disagreement=median)
            bank_count = self.stage.gain_test.bank_count if self.stage.gain_test else 1
            self.cache.inputs = create_tree_inputs(problem, point, context, bank_count, task.rng)
            self.cache.weight = report_disagreement(self.cache.inputs.labelled.disagreement, median)[1]
        return self.cache.inputs

    def _get_binned_inputs(self, bank: Bank, task: BankTask) -> BinnedInputs:
        if self.cache.binned is None:
            ranks = np.asarray(task.arrays[CATEGORY_RANKS], np.uint8)
            self.cache.binned = bin_tree_inputs(self._get_inputs(bank, task), ranks, self.stage.entity)
            self.cache.inputs = None
        return self.cache.binned
