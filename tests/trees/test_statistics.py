"""A bank's private statistics of an entity."""

from dataclasses import astuple, replace

import numpy as np
import pytest

from fallowmere.trees.binning import bin_numbers
from fallowmere.trees.entity_bins import pack_history_bins, unpack_history_bins
from fallowmere.trees.statistics import (
    EntityStatistics,
    History,
    choose_entity,
    find_keys,
    measure_entity_gains,
)

CHANNEL, TERMINAL, CARD = range(3)


def draw_history(has_stolen_cards=True, row_count=20_000):
    rng = np.random.default_rng(0)
    hashes = rng.integers([3, 1000, 1000], size=(row_count, 3)).astype(np.uint32)
    rates = 0.01 + 0.05 * (hashes[:, CHANNEL] == 0) + 0.4 * has_stolen_cards * (hashes[:, CARD] < 30)
    frauds = (rng.random(row_count) < rates).astype(np.float32)
    keys = rng.permutation(row_count).astype(np.uint64)
    ages, id_hashes = np.full_like(frauds, np.inf), np.arange(row_count, dtype=np.uint32)
    return History(hashes, frauds, np.ones_like(frauds), keys, ages, id_hashes)


def test_entity_is_the_column_whose_rare_values_predict_fraud():
    assert choose_entity(measure_entity_gains(draw_history())) == CARD
    assert choose_entity(measure_entity_gains(draw_history(has_stolen_cards=False))) is None


def test_row_does_not_read_the_labels_of_its_fold():
    history = draw_history()
    is_changed = history.folds == 0
    frauds = history.frauds.copy()
    frauds[is_changed] = np.roll(frauds[is_changed], 1)
    before, after = (
        EntityStatistics.from_history(item, CARD).compute_columns(history.hashes, history.folds)
        for item in (history, replace(history, frauds=frauds))
    )
    np.testing.assert_allclose(before[is_changed], after[is_changed], atol=1e-5)
    assert np.abs(before - after)[~is_changed].max() > 0.5


def test_row_without_its_copies_gets_the_columns_of_a_new_row():
    history = draw_history()
    index = int(history.frauds.argmax())
    is_other = np.arange(len(history.keys)) != index
    others = History(*(array[is_other] for array in astuple(history)))
    expected = EntityStatistics.from_history(others, CARD).compute_columns(history.hashes[[index]])
    # The training table has the row twice.
    twice = History(*(np.concatenate([array, array[[index]]]) for array in astuple(history)))
    actual = EntityStatistics.from_history(twice, CARD).compute_columns(
        history.hashes[[index]], copies=twice.sum_copies(history.keys[[index]])
    )
    np.testing.assert_allclose(actual, expected, atol=0.01)


def test_id_identifies_a_copy_only_with_the_same_entity():
    history, other_keys = draw_history(), np.full(3, 10**9, np.uint64)
    hashes = history.hashes[:3] + np.uint32([[0, 0, 0], [0, 1, 0], [0, 0, 1]])
    keys = history.resolve_keys(other_keys, history.id_hashes[:3], hashes, CARD)
    assert keys.tolist() == [10**9, history.keys[1], 10**9]  # The first row has no id.


@pytest.mark.parametrize("is_burst", [True, False])
def test_row_omits_the_frauds_of_its_burst_but_not_those_of_other_times(is_burst):
    history, rng = draw_history(), np.random.default_rng(1)
    cards, ages = history.hashes[:, CARD], rng.uniform(0, 90, len(history.keys))
    is_stolen = (cards < 30) & (history.frauds > 0)
    ages = np.where(is_stolen & is_burst, 3 * cards + ages / 90, ages)
    history = replace(history, ages=ages.astype(np.float32))
    packed = pack_history_bins(EntityStatistics.from_history(history, CARD), history)
    keys, bins = unpack_history_bins(packed, 4)
    card_bins = bins[find_keys(keys, history.keys[is_stolen])[0], CARD]
    assert (np.median(card_bins) < bin_numbers(np.float32([0.3]))[0]) == is_burst


def test_new_rows_get_the_history_of_their_card():
    statistics = EntityStatistics.from_history(draw_history(), CARD)
    cards = np.array([*range(30), *range(30, 60), 5000, 2**32 - 1], np.uint32)
    ratios = statistics.compute_columns(np.column_stack([cards * 0, cards * 0, cards]))[:, CARD]
    assert ratios[:30].mean() > 1
    assert abs(ratios[30:60].mean()) < 0.3
    assert ratios[60:].tolist() == [0, 0]
