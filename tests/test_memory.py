"""A server's full collections leave out old objects, and still find every cycle in the end."""

import gc
import weakref

from fallowmere import memory


class Cycle:
    def __init__(self):
        self.reference = self


def test_frozen_cycle_is_collected_once_the_heap_has_grown(monkeypatch):
    monkeypatch.setattr(memory, "MAX_COLLECTION_SECONDS", 0.0)
    monkeypatch.setattr(memory, "MAX_FROZEN_GROWTH_BLOCKS", 100_000)
    gc.collect()
    gc.callbacks.append(limiter := memory.CollectionLimiter())
    try:
        cycle = Cycle()
        reference = weakref.ref(cycle)
        gc.collect()
        del cycle
        gc.collect()
        assert reference() is not None

        blocks = [object() for _ in range(200_000)]
        gc.collect()

        assert blocks and reference() is None
    finally:
        gc.callbacks.remove(limiter)
        gc.unfreeze()


def test_frozen_cycle_is_collected_after_some_time_although_the_heap_has_few_new_blocks(monkeypatch):
    monkeypatch.setattr(memory, "MAX_COLLECTION_SECONDS", 0.0)
    gc.callbacks.append(limiter := memory.CollectionLimiter())
    try:
        reference = weakref.ref(cycle := Cycle())
        gc.collect()
        del cycle
        gc.collect()
        assert reference() is not None

        monkeypatch.setattr(memory, "MAX_FROZEN_SECONDS", 0.0)
        gc.collect()

        assert reference() is None
    finally:
        gc.callbacks.remove(limiter)
        gc.unfreeze()
