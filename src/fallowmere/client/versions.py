"""Makes a model's `current` export that of the version which the catalog names."""

import asyncio
import fcntl
import logging
import os
import threading
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO

import msgspec

from fallowmere.checked_files import DamagedFileError, read_with_digest_file
from fallowmere.client.bank_run import BankRun
from fallowmere.client.child_processes import create_child_command, create_child_environment
from fallowmere.client.export_server import ExportServer, export_server
from fallowmere.client.model_store import ModelStore, StoredVersion, VersionRecord
from fallowmere.client.own_model import is_head_replaced, is_head_superseded
from fallowmere.client.session import Session
from fallowmere.client.storage import MODEL_FILE_NAME, ProgressFile, delete_model_blob
from fallowmere.data.files.interruption import interrupt_on
from fallowmere.data.files.watcher import take_bank_snapshot
from fallowmere.data.indexing.index import INDEXED_TABLES
from fallowmere.errors import FallowmereError, InputError
from fallowmere.events import log_event
from fallowmere.files import FileSignature
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.memory import create_memory_file
from fallowmere.protocol import participant
from fallowmere.runs.approval import BUILTIN_MODELS
from fallowmere.runs.catalog import Catalog, CatalogVersion
from fallowmere.training.origin import ModelOrigin
from fallowmere.training.tensor_files import SAFETENSORS_FILE_NAME
from fallowmere.work_priority import POLL_SECONDS, Work, announce_work

EXPORT_MODULE = "fallowmere.serving.version_export"
EXPORT_NICENESS = 10
TABLE_POLL_SECONDS = 2.0
# An export that takes longer waits for a table or builds an index, and rounds stop waiting for it.
MAX_PRECEDENCE_SECONDS = 15.0
_MAX_ERROR_LENGTH = 4000

_logger = logging.getLogger(__name__)


class ExportRequest(msgspec.Struct, frozen=True, kw_only=True):
    """The argument of `EXPORT_MODULE`, which reads the model's blob from its standard input."""

    bundle_directory: str
    state_directory: str
    data_directory: str
    output_directory: str
    origin: ModelOrigin
    alert_rate: float | None


@dataclass
class VersionInstaller:
    """Installs `version`, a model of `run` that the bank has approved.

    Attributes:
        export_lock_path: The exports that share this file take turns, which bounds their memory.
    """

    run: BankRun
    version: CatalogVersion
    session: Session
    store: ModelStore
    export_lock_path: Path
    _has_tried_export: bool = field(default=False, init=False)

    async def restore_version(self) -> bool:
        """Switch to an earlier export of the version, and return False if there is no intact one."""
        if stored := await asyncio.to_thread(self.store.find_version, self._create_record()):
            self._switch_current(stored)
        return stored is not None

    async def resolve_pending_upload(self) -> None:
        """Store whether the run merged the bank's last upload. No worker of the run may exist."""
        progress = self.run.read_progress()
        if progress is None or progress.pending is None or progress.pending.round > self.version.round:
            return
        pending = progress.pending
        if (proof := await self.session.fetch_proof(self.run.id, pending.round)) is None:
            raise FallowmereError(f"the leader has no round {pending.round} of run {self.run.id}")
        statement = self.session.verifier.verify_proof(proof, self.run.id)
        if conflict := self.run.find_conflict(progress, statement.run_id):
            raise InputError(conflict)
        if self.run.read_progress() != progress:
            raise FallowmereError(f"run {self.run.id} has resumed")
        is_merged = statement.includes(self.run.node.name, pending.digest)
        with closing(ProgressFile(self.run.directory)) as file:
            file.write_progress(participant.accept_outcome(progress, statement.round, is_merged))
        fields = {"round": pending.round, "digest": pending.digest, "is_merged": is_merged}
        aggregator = (await self.session.wait_for_channel()).aggregator
        log_event("outcome_received", run=self.run.id, aggregator=aggregator, is_recovered=True, **fields)

    async def export_version(self) -> None:
        """Fit the bank's head in another process, and switch to the export.

        That process yields to the rounds, unless the bank cannot score with this model until it ends.
        The rounds then yield to the first attempt, if the model is built in: a custom one may hang.
        """
        is_first = not (self._has_tried_export or self.store.read_current())
        self._has_tried_export = True
        has_precedence = is_first and self.run.spec.training.model in BUILTIN_MODELS
        async with _announce_export(has_precedence):
            await self._install_export(has_precedence)

    async def _install_export(self, has_precedence: bool) -> None:
        run, version = self.run, self.version
        if (progress := run.read_progress()) and (conflict := run.find_conflict(progress, version.stream)):
            raise InputError(conflict)
        model_blob = await self._load_model_blob()
        # On a slow machine, the wait for the other banks' exports outlasts the first announcement.
        async with _lock_file(self.export_lock_path), _announce_export(has_precedence):
            request = ExportRequest(
                bundle_directory=str(run.node.bundle_directory),
                state_directory=str(run.node.state_directory),
                data_directory=str(run.node.require_data_directory()),
                output_directory=str(self.store.create_staging_directory()),
                origin=ModelOrigin(run.id, run.spec.name, run.spec.parent_digest, version.time),
                alert_rate=run.node.alert_rate,
            )
            # The server has the import paths of the client's start, which may precede a custom model.
            server = export_server.get() if run.spec.training.model in BUILTIN_MODELS else None
            await _run_export(
                request, model_blob, EXPORT_NICENESS if self.store.read_current() else 0, server
            )
            addition = asyncio.create_task(asyncio.to_thread(self.store.add_version, self._create_record()))
            try:
                stored = await asyncio.shield(addition)
            finally:
                # The next export empties the staging directory.
                await asyncio.wait([addition])
            self._switch_current(stored)
        if not run.is_provisioned:
            delete_model_blob(run.directory)

    async def watch_export(self) -> None:
        """Return if `current` is lost or damaged. Export again if its head is of the start of a table.

        A version that a rollback has restored keeps its head.
        """
        data_directory = self.run.node.require_data_directory()
        catalog, records = (
            self.session.catalog or Catalog(),
            (item.record for item in self.store.list_versions()),
        )
        is_latest = not any(is_later_version(record, self.version.number, catalog) for record in records)
        signatures: list[str] = []
        verified_files: list[FileSignature] = []
        unchanged_count = 0
        while (current := self.store.read_current()) and current.record.is_version(self._create_record()):
            await asyncio.sleep(TABLE_POLL_SECONDS)
            if (files := current.read_file_signatures()) != verified_files:
                if not await asyncio.to_thread(current.is_intact):
                    _logger.warning("%r is damaged, and is exported again", str(current.directory))
                    return
                verified_files = files
            if not is_latest:
                continue
            earlier, signatures = signatures, await asyncio.to_thread(_list_signatures, data_directory)
            unchanged_count = unchanged_count + 1 if signatures == earlier else 0
            # A check may hash a table, so the checks of one version of the tables become ever rarer.
            if unchanged_count.bit_count() == 1 and await self._is_head_superseded(data_directory):
                await self.export_version()

    async def _is_head_superseded(self, data_directory: Path) -> bool:
        export_path = self.store.current_path / SAFETENSORS_FILE_NAME
        if await asyncio.to_thread(is_head_replaced, self.run.directory, self.version.round, export_path):
            return True
        stop_event = threading.Event()
        try:
            with interrupt_on(stop_event):
                return await asyncio.to_thread(
                    is_head_superseded, self.run.directory, data_directory, self.version.round
                )
        finally:
            stop_event.set()

    def _create_record(self) -> VersionRecord:
        run, version = self.run, self.version
        return VersionRecord(
            name=run.spec.name,
            number=version.number,
            run=run.id,
            model=version.model_digest,
            bank=run.node.name,
            alert_rate=run.node.alert_rate,
        )

    async def _load_model_blob(self) -> Buffer:
        with suppress(FileNotFoundError, DamagedFileError):
            blob = await asyncio.to_thread(read_with_digest_file, self.run.directory / MODEL_FILE_NAME)
            if compute_digest(blob) == self.version.model_digest:
                return blob
        return await self.session.fetch_blob(self.version.model_digest)

    def _switch_current(self, stored: StoredVersion) -> None:
        if self.store.read_current() != stored:
            self.store.switch_current(stored)
            record = stored.record
            log_event(
                "version_installed",
                run=record.run,
                name=record.name,
                number=record.number,
                label=record.label,
            )


def is_later_version(record: VersionRecord, number: int, catalog: Catalog) -> bool:
    """Return whether `record` follows the version `number`, and `catalog` does not show that it was lost."""
    versions = (item for model in catalog.models if model.name == record.name for item in model.versions)
    digests = {version.number: version.model_digest for version in versions}
    is_listed = record.number <= max(digests, default=record.number)
    return record.number > number and is_listed and digests.get(record.number, record.model) == record.model


@asynccontextmanager
async def _announce_export(has_precedence: bool) -> AsyncIterator[None]:
    """With `has_precedence`, make rounds wait during the block's first MAX_PRECEDENCE_SECONDS."""
    with ExitStack() as announcement:
        if has_precedence:
            announcement.enter_context(announce_work(Work.FIRST_EXPORT))
            timer = asyncio.get_running_loop().call_later(MAX_PRECEDENCE_SECONDS, announcement.close)
            announcement.callback(timer.cancel)
        yield


@asynccontextmanager
async def _lock_file(path: Path) -> AsyncIterator[None]:
    """Hold the lock of `path`. A thread that waited for it could not be cancelled."""
    with path.open("a") as file:
        while True:
            with suppress(BlockingIOError):
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            await asyncio.sleep(POLL_SECONDS)
        yield


def _list_signatures(data_directory: Path) -> list[str]:
    try:
        return [take_bank_snapshot(data_directory, name).signature for name in INDEXED_TABLES]
    except InputError:
        return []


async def _run_export(
    request: ExportRequest, model_blob: Buffer, niceness: int, server: ExportServer | None
) -> None:
    argument = msgspec.json.encode(request).decode()
    with _create_memory_file() as stdin, _create_memory_file() as stdout:
        stdin.write(model_blob)
        stdin.flush()
        os.lseek(stdin.fileno(), 0, os.SEEK_SET)
        if (
            server is None
            or (exit_code := await server.run_program(argument, stdin, stdout, niceness)) is None
        ):
            os.lseek(stdin.fileno(), 0, os.SEEK_SET)
            exit_code = await _run_new_interpreter(argument, stdin, stdout, niceness)
        if exit_code:
            stdout.seek(0)
            message = stdout.read().decode(errors="replace")[-_MAX_ERROR_LENGTH:].strip()
            raise FallowmereError(message or f"the export process ended with exit code {exit_code}")


def _create_memory_file() -> IO[bytes]:
    return os.fdopen(create_memory_file("export"), "w+b")


async def _run_new_interpreter(argument: str, stdin: IO[bytes], stdout: IO[bytes], niceness: int) -> int:
    process = await asyncio.create_subprocess_exec(
        *create_child_command(EXPORT_MODULE, argument),
        stdin=stdin,
        stdout=stdout,
        env=create_child_environment(),
    )
    try:
        with suppress(ProcessLookupError):
            os.setpriority(os.PRIO_PROCESS, process.pid, os.getpriority(os.PRIO_PROCESS, 0) + niceness)
        return await process.wait()
    finally:
        with suppress(ProcessLookupError):
            process.kill()
        await process.wait()
