"""Views as deltas, and a bank's cache of them."""

import math

import numpy as np
import pytest

from fallowmere.bilevel.segments import round_to_bfloat16
from fallowmere.codec.container import ContainerError
from fallowmere.codec.view_parts import select_parts
from fallowmere.training.views import ViewCache
from tests.training.sparse_algorithm import VIEW_CAPACITY, WIDTH, commit_rounds


def download_view(cache, result, blobs):
    """Update `cache`, and return the bytes of the parts that it needed."""
    parts = {digest: blobs[digest] for digest in select_parts(result.view_parts, cache.round)}
    cache.update(result.view, parts)
    return sum(map(len, parts.values()))


def test_banks_get_the_same_view_however_long_they_were_away(sparse_simulator):
    rng, blobs = np.random.default_rng(0), sparse_simulator.result.new_parts
    caches = {rate: ViewCache() for rate in (1, 0.9, 0.5, 0.2, 0.05)}
    for result in commit_rounds(sparse_simulator, 80):
        blobs = {part.digest: (blobs | result.new_parts)[part.digest] for part in result.view_parts}
        expected = sparse_simulator.get_view()
        np.testing.assert_array_equal(expected.arrays["slow"], sparse_simulator.state.get_arrays()["slow"])
        for cache in (ViewCache(), *(cache for rate, cache in caches.items() if rng.random() < rate)):
            download_view(cache, result, blobs)
            np.testing.assert_equal(vars(cache.get_view()), vars(expected))
            for _ in range(rng.integers(3)):
                cache.release()


def test_catching_up_costs_only_the_missed_rows_and_the_latest_arrays(sparse_simulator):
    blobs = dict(sparse_simulator.result.new_parts)
    for result in commit_rounds(sparse_simulator, 300):
        blobs |= result.new_parts
        assert len(result.view) < 12_000
    assert len(result.view_parts) <= 2 * math.log2(300) + 2
    bytes_per_round, slow_array_bytes = VIEW_CAPACITY * (2 * WIDTH + 2), 6100
    for gap in range(1, 290):
        size = sum(
            len(blobs[digest]) for digest in select_parts(result.view_parts, sparse_simulator.round - gap)
        )
        assert size <= (2 * gap * bytes_per_round + slow_array_bytes) * (gap > 1)


def test_largest_differences_are_published_first_and_the_backlog_follows(sparse_simulator):
    list(commit_rounds(sparse_simulator, 1))
    table = round_to_bfloat16(sparse_simulator.state.get_arrays()["table"])
    largest = np.argsort(np.linalg.norm(table.reshape(-1, WIDTH), axis=1))[-VIEW_CAPACITY:]
    published = sparse_simulator.get_view().arrays["table"].reshape(-1, WIDTH)
    assert np.flatnonzero(published.any(axis=1)).tolist() == sorted(largest)
    list(commit_rounds(sparse_simulator, 3, row_count=0))
    np.testing.assert_array_equal(sparse_simulator.get_view().arrays["table"], table)


def test_cache_refuses_an_older_view_and_a_substituted_part(sparse_simulator):
    results, cache = [sparse_simulator.result, *commit_rounds(sparse_simulator, 5)], ViewCache()
    blobs = {digest: blob for result in results for digest, blob in result.new_parts.items()}
    download_view(cache, results[2], blobs)
    expected = cache.get_view().arrays["table"].copy()
    with pytest.raises(ContainerError, match="cannot follow"):
        download_view(cache, results[1], blobs)
    *_, other, last = results[5].view_parts
    with pytest.raises(ContainerError, match="another digest"):
        download_view(cache, results[5], blobs | {last.digest: blobs[other.digest]})
    np.testing.assert_array_equal(cache.get_view().arrays["table"], expected)
