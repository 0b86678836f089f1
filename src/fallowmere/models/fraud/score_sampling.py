"""Keeps the legitimate rows that resemble frauds, and few others, with weights that undo the selection.

Most legitimate rows have almost no gradient. A forward pass over many candidates finds the ones that do:
local case-control sampling (Fithian and Hastie, 2014). journal/large-consortia.md has the gain.

Any scores leave the gradient unbiased, and those of an earlier view leave it about as precise. So a bank
selects the rows while it waits for its next round (journal/bank-critical-path.md).
"""

import math
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from fallowmere.bilevel.default.objective import RoundContext
from fallowmere.bilevel.problem import HEAD, Arrays, Vector
from fallowmere.data.bank import BankData
from fallowmere.models.fraud.encoded_rows import EncodedRows, list_chunks
from fallowmere.models.fraud.fit import FIT_ITERATIONS, fit_private
from fallowmere.models.fraud.network import Network
from fallowmere.models.fraud.sampling import (
    LegitimateSample,
    add_source_model,
    compute_source_rates,
    draw_noisy_rows,
    limit_legitimate_count,
)

# As multiples of the option `legitimate_rows`: the candidates; the most of them that a bank uses without a
# selection; and those that are kept.
CANDIDATE_FACTOR, UNSCORED_FACTOR, KEPT_FACTOR = 2, 0.75, 0.3
PILOT_SHARE = (
    0.4  # A bank without a recent head fits one to this share of `fraud_rows` and `legitimate_rows`.
)
UNIFORM_RATE = 0.3  # Added to rates whose mean is 1. It limits the weight of a row whose score is wrong.
SATURATION_QUANTILE = 0.98  # From about these odds on, a row's rate stops growing.
# Prepared rows are selected again once the run has taken this multiple of the steps of their view.
MAX_STEP_RATIO = 2


class _PreparedSample(NamedTuple):
    step_count: int
    legitimate_rows: int  # That option, which a slow bank reduces.
    sample: LegitimateSample


# By member. They are never stored, so no restart can use them twice.
_prepared_samples: WeakKeyDictionary[BankData, dict[int, _PreparedSample]] = WeakKeyDictionary()


class ScoreSampler(NamedTuple):
    """Selects the legitimate rows of the member `member_index`, which has `network` and `point`."""

    network: Network
    bank: BankData
    point: Arrays
    context: RoundContext
    member_index: int

    def prepare_sample(self, step_count: int, rng: np.random.Generator) -> None:
        """Select the rows of the next `take_sample`, unless recent ones exist. `point` has `step_count`."""
        samples = _prepared_samples.setdefault(self.bank, {})
        prepared = samples.get(self.member_index)
        if prepared is None or step_count > MAX_STEP_RATIO * prepared.step_count:
            samples[self.member_index] = _PreparedSample(
                step_count, self.context.options.legitimate_rows, self._select_sample(rng)
            )

    def take_sample(self, rng: np.random.Generator) -> LegitimateSample:
        """Return rows that no earlier call has returned: the prepared ones, or else a new selection."""
        prepared = _prepared_samples.get(self.bank, {}).pop(self.member_index, None)
        if prepared is None:
            return self._select_sample(rng)
        share, count = (
            self.context.options.legitimate_rows / prepared.legitimate_rows,
            len(prepared.sample.shares),
        )
        if share < 1 and count:
            return thin_sample(prepared.sample, np.ones(count, np.float32), share * count, rng)
        return prepared.sample

    def _select_sample(self, rng: np.random.Generator) -> LegitimateSample:
        options, table = self.context.options, self.bank.train.select_unused_rows()
        fraud_count = min(options.fraud_rows, int(table.cache.count_records(1).sum()))
        count = limit_legitimate_count(table, fraud_count, CANDIDATE_FACTOR * options.legitimate_rows)
        records = table.sample_class_records(rng, 0, count)
        records = records.take(np.flatnonzero(records["is_stopping_row"] == 0))
        shares = np.full(len(records), 1 / max(count, 1))
        candidates = LegitimateSample(records, table.transform_records(records), shares)
        if len(records) <= UNSCORED_FACTOR * options.legitimate_rows:
            return candidates
        rows = EncodedRows(self.network, candidates.rows, self.context.tables)
        rates = compute_score_rates(rows.estimate_logits(self.point, self._get_coefficients(rng)))
        return thin_sample(candidates, rates, KEPT_FACTOR * options.legitimate_rows, rng)

    def _get_coefficients(self, rng: np.random.Generator) -> Vector:
        """Return the private head's feature coefficients: those of the last round, or of a new fit."""
        context, train, width = self.context, self.bank.train, self.network.head_width - 1
        if context.head == "global":
            return np.zeros(width, np.float32)
        if HEAD in context.private:
            return context.private[HEAD][:width]
        options = context.options
        rates = compute_source_rates(train, context.weighting, context.offset_means, options.fraud_rows)
        fraud_count, legitimate_count = (
            math.ceil(PILOT_SHARE * count) for count in (options.fraud_rows, options.legitimate_rows)
        )
        pilot = draw_noisy_rows(train, rates, fraud_count, legitimate_count, rng, is_held_out=False)
        pilot = add_source_model(pilot, self.bank, context)
        rows = EncodedRows(self.network, pilot.rows, context.tables)
        fit = fit_private(
            rows,
            pilot,
            list_chunks(len(pilot.rows)),
            self.point,
            context,
            FIT_ITERATIONS,
            has_diagnostics=False,
        )
        return fit.own.parameters[:width]


def compute_score_rates(logits: Vector) -> Vector:
    """Return the relative sampling rates of legitimate rows with these fraud `logits`."""
    odds = np.exp((logits - np.quantile(logits, SATURATION_QUANTILE)).clip(-30, 30))
    odds /= 1 + odds
    rates: Vector = UNIFORM_RATE + odds / odds.mean()
    return rates


def thin_sample(
    sample: LegitimateSample, rates: Vector, count: float, rng: np.random.Generator
) -> LegitimateSample:
    """Return about `count` records of `sample`, in proportion to their `rates`.

    Each record's expected share stays the same, so every gradient stays unbiased.
    """
    probabilities = np.minimum(count / rates.sum() * rates, 1, dtype=np.float64)
    # Systematic sampling: a row is kept if its interval of the cumulative sum contains an integer.
    kept = np.flatnonzero(np.diff(np.floor(np.cumsum(np.append(rng.random(), probabilities)))))
    return LegitimateSample(
        sample.records.take(kept), sample.rows[kept], sample.shares[kept] / probabilities[kept]
    )
