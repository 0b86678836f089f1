"""A damaged or unwritable cache of compiled kernels changes no result."""

import numba
import pytest
from numba.core import caching

from fallowmere.kernel_cache import compile_cached


def add_one(value):
    return value + 1


def count_cache_hits():
    kernel = compile_cached(add_one)
    assert kernel(1) == 2
    return kernel.stats.cache_hits.total()


@pytest.fixture(autouse=True)
def cache_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(numba.config, "CACHE_DIR", str(tmp_path))


@pytest.mark.parametrize("pattern", ["*.nbi", "*.nbc"])
@pytest.mark.parametrize(
    "damage_content",
    [
        lambda content: b"",
        lambda content: content[: len(content) // 2],
        lambda content: content[:200] + bytes(200) + content[400:],
    ],
)
def test_damaged_entry_is_compiled_and_stored_again(tmp_path, pattern, damage_content):
    assert [count_cache_hits(), count_cache_hits()] == [0, 1]
    (path,) = tmp_path.rglob(pattern)
    path.write_bytes(damage_content(path.read_bytes()))
    assert [count_cache_hits(), count_cache_hits()] == [0, 1]


@pytest.mark.parametrize(
    ("owner", "name"), [(caching.IndexDataCacheFile, "_open_for_write"), (caching.os, "makedirs")]
)
def test_kernel_runs_without_a_writable_cache(monkeypatch, owner, name):
    def refuse_write(*_, **__):
        raise PermissionError

    monkeypatch.setattr(owner, name, refuse_write)
    assert [count_cache_hits(), count_cache_hits()] == [0, 0]
