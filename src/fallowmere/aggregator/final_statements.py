"""Carries what the ledger lacks across a clean restart, so that no grant stays charged until it expires."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Literal

import msgspec

from fallowmere.events import log_event
from fallowmere.files import write_atomically
from fallowmere.hashing import compute_digest
from fallowmere.protocol.aggregator import AggregatorCore
from fallowmere.protocol.messages import Statement

FINAL_STATEMENTS_FILE_NAME = "final-statements.json"


class _FinalStatements(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    statements: tuple[Statement, ...]
    digest: str


@contextmanager
def keep_final_statements(core: AggregatorCore, state_directory: Path) -> Iterator[None]:
    """Give `core` the statements of the previous process, and store its own on exit.

    Without the file, the ledger keeps the grants charged in full, so no failure here stops the aggregator.
    """
    path = state_directory / FINAL_STATEMENTS_FILE_NAME
    with _log_errors(), suppress(FileNotFoundError):
        content = path.read_bytes()
        path.unlink()
        stored = msgspec.json.decode(content, type=_FinalStatements)
        if stored.digest != _compute_statements_digest(stored.statements):
            raise msgspec.DecodeError(f"the statements in {path} do not have the digest {stored.digest}")
        core.adopt_statements(stored.statements)
    try:
        yield
    finally:
        if statements := core.list_final_statements():
            stored = _FinalStatements(statements=statements, digest=_compute_statements_digest(statements))
            with _log_errors():
                write_atomically(path, msgspec.json.encode(stored))


def _compute_statements_digest(statements: tuple[Statement, ...]) -> str:
    return compute_digest(msgspec.json.encode(statements))


@contextmanager
def _log_errors() -> Iterator[None]:
    try:
        yield
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        log_event("final_statements_lost", cause=str(error))
