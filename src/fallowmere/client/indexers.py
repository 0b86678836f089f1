"""The indexes of a following client: one for each schema, which all runs with that schema share."""

import asyncio
import os
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import NoReturn

from fallowmere.client.bank_run import BankRun
from fallowmere.data.indexing.indexer import BankIndexer
from fallowmere.transport.backoff import Backoff

POLL_SECONDS = 1.0
MAX_RETRY_SECONDS = 600.0


class IndexerPool:
    """Keeps a schema's indexer open while something uses it."""

    def __init__(self) -> None:
        self._indexers: dict[Path, BankIndexer] = {}
        self._user_counts = Counter[Path]()

    def list_directories(self) -> list[Path]:
        """Return the cache directories that are in use."""
        return list(self._indexers)

    @asynccontextmanager
    async def use_indexer(self, run: BankRun) -> AsyncIterator[BankIndexer]:
        """Yield the indexer for the schema of `run`, whose columns the bank must have approved."""
        directory = run.cache_directory
        if directory not in self._indexers:
            data_directory = run.node.require_data_directory()
            self._indexers[directory] = BankIndexer(data_directory, run.spec.schema, directory)
        self._user_counts[directory] += 1
        try:
            with suppress(FileNotFoundError):
                os.utime(directory)
            yield self._indexers[directory]
        finally:
            self._user_counts[directory] -= 1
            if not self._user_counts[directory]:
                del self._user_counts[directory]
                await asyncio.to_thread(self._indexers.pop(directory).close)

    async def keep_index_current(self, run: BankRun) -> NoReturn:
        """Index each new version of the tables under the schema of `run`, before the next run needs it."""
        backoff = Backoff(2 * POLL_SECONDS, MAX_RETRY_SECONDS)
        async with self.use_indexer(run) as indexer:
            while True:
                try:
                    await asyncio.to_thread(indexer.get_index)
                except Exception:
                    # A run that needs these tables reports the cause.
                    await backoff.wait()
                else:
                    backoff.reset()
                    await asyncio.sleep(POLL_SECONDS)
