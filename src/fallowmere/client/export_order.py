"""Lets a bank install some version although versions arrive faster than it exports them."""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

from fallowmere.client.bank_run import BankRun
from fallowmere.runs.catalog import CatalogModel, CatalogVersion

# The fit of a custom model may hang.
MAX_PROTECTION_SECONDS = 900.0


class _Export(NamedTuple):
    run: BankRun
    version: CatalogVersion
    histories: tuple[str, ...]


class ExportOrder:
    """A newer version cancels a running export of its model, unless the previous one was cancelled too.

    `on_change` is called when such a protected export has ended or has lost its protection.
    """

    def __init__(self, on_change: Callable[[], None]) -> None:
        self._on_change = on_change
        self._cancelled_names: set[str] = set()
        self._protected_exports: dict[str, _Export] = {}

    def find_protected_export(
        self, model: CatalogModel, histories: tuple[str, ...]
    ) -> tuple[BankRun, CatalogVersion] | None:
        """Return the export that precedes that of the current version. A rollback or a restore ends it."""
        export = self._protected_exports.get(model.name)
        if export and export.histories == histories and export.version.number < model.current:
            return export.run, export.version
        return None

    @contextmanager
    def track_export(
        self, run: BankRun, version: CatalogVersion, histories: tuple[str, ...]
    ) -> Iterator[None]:
        """Enclose the export of `version`, which a catalog with `histories` has named."""
        name = run.spec.name

        def end_protection() -> None:
            if self._protected_exports.pop(name, None):
                self._on_change()

        if name in self._cancelled_names:
            self._cancelled_names.remove(name)
            self._protected_exports[name] = _Export(run, version, histories)
        timer = asyncio.get_running_loop().call_later(MAX_PROTECTION_SECONDS, end_protection)
        try:
            yield
        except asyncio.CancelledError:
            self._cancelled_names.add(name)
            raise
        finally:
            timer.cancel()
            end_protection()
