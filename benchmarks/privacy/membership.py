"""Tests whether a known fraud row is in a bank's training table, from the dense layers alone.

A bank's update raises the score of the frauds on which it trained more than that of others from the same
distribution. The attacker knows each candidate row in full and, in its favor, the ids of its categories.
"""

from collections import defaultdict
from pathlib import Path

import numpy as np

from benchmarks.privacy.data import WITHHELD_FILE_NAME
from benchmarks.privacy.recording import RecordedRound
from fallowmere.bilevel.problem import ENCODER, Arrays
from fallowmere.data.reader import iterate_rows
from fallowmere.data.rows import Rows, concatenate_rows
from fallowmere.training.simulator import Simulator

MAX_CANDIDATES_PER_CLASS = 500


class MembershipAttack:
    """Accumulates each observer's evidence about the fraud rows of `banks`. Create it after round 1."""

    def __init__(self, simulator: Simulator, data_directory: Path, banks: list[str]) -> None:
        self._simulator = simulator
        self._model = simulator.get_model()
        self._candidates: dict[str, tuple[Rows, np.ndarray]] = {}
        self._evidence: dict[str, dict[str, np.ndarray]] = defaultdict(lambda: defaultdict(float))
        for bank in banks:
            parts = [
                self._read_frauds(data_directory / bank / name)
                for name in ("train.parquet", WITHHELD_FILE_NAME)
            ]
            if all(map(len, parts)):
                self._candidates[bank] = concatenate_rows(parts), np.repeat([True, False], [*map(len, parts)])

    @property
    def banks(self) -> set[str]:
        """The banks that have both members and non-members."""
        return set(self._candidates)

    def observe_round(self, recorded: RecordedRound) -> None:
        """Add the evidence of the round that the simulator has just committed."""
        previous, self._model = self._model.parameters, self._simulator.get_model()
        for bank, solo in recorded.solo_parameters.items():
            before, alone, after = (
                self._compute_logits(previous | {ENCODER: parameters[ENCODER]}, bank)
                for parameters in (previous, solo, self._model.parameters)
            )
            self._evidence["aggregator"][bank] += _standardize(alone - after)
            self._evidence["coordinator"][bank] += _standardize(after - before)

    def compute_areas(self) -> dict[str, list[float]]:
        """Return, by observer, each bank's area under the ROC curve."""
        final = {bank: self._compute_logits(self._model.parameters, bank) for bank in self._candidates}
        return {
            observer: [_compute_area(scores, self._candidates[bank][1]) for bank, scores in evidence.items()]
            for observer, evidence in (self._evidence | {"another bank": final}).items()
        }

    def _read_frauds(self, path: Path) -> Rows:
        batches = iterate_rows(path, self._simulator.schema, self._model.scaling, with_label=True)
        frauds = concatenate_rows([rows[rows.label > 0] for rows in batches])
        return frauds[np.random.default_rng(0).permutation(len(frauds))[:MAX_CANDIDATES_PER_CLASS]]

    def _compute_logits(self, parameters: Arrays, bank: str) -> np.ndarray:
        scores = self._simulator.learner.model.score(parameters, self._candidates[bank][0])
        scores = scores.astype(np.float64).clip(1e-7, 1 - 1e-7)
        return np.log(scores / (1 - scores))


def _standardize(values: np.ndarray) -> np.ndarray:
    return (values - values.mean()) / (values.std() or 1)


def _compute_area(scores: np.ndarray, is_member: np.ndarray) -> float:
    return float(np.sign(scores[is_member, None] - scores[~is_member]).mean() + 1) / 2
