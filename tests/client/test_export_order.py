"""Which exports a newer version cancels."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace
from unittest import mock

from fallowmere.client import export_order
from fallowmere.client.export_order import ExportOrder

RUN = SimpleNamespace(spec=SimpleNamespace(name="default"))
HISTORIES = ("a",)


def track_export(order, number):
    return order.track_export(RUN, SimpleNamespace(number=number), HISTORIES)


def is_protected(order, current, histories=HISTORIES):
    return bool(order.find_protected_export(SimpleNamespace(name="default", current=current), histories))


def cancel_export(order, number):
    with suppress(asyncio.CancelledError), track_export(order, number):
        assert not is_protected(order, number + 1)
        raise asyncio.CancelledError


async def test_export_after_a_cancelled_one_outlasts_newer_versions_but_no_rollback_or_restore():
    order = ExportOrder(on_change := mock.Mock())
    cancel_export(order, 2)
    with track_export(order, 3):
        assert is_protected(order, 9)
        assert not is_protected(order, 2)
        assert not is_protected(order, 9, ("a", "restored"))
    assert (on_change.call_count, is_protected(order, 9)) == (1, False)
    cancel_export(order, 9)


async def test_hung_export_loses_its_protection(monkeypatch):
    monkeypatch.setattr(export_order, "MAX_PROTECTION_SECONDS", 0.0)
    order = ExportOrder((has_changed := asyncio.Event()).set)
    cancel_export(order, 2)
    with track_export(order, 3):
        await has_changed.wait()
        assert not is_protected(order, 9)
