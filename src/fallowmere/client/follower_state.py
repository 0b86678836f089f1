"""`follower.json`: the latest catalog that a following client has received, and what has failed at it."""

import logging
from pathlib import Path
from typing import Literal

import msgspec

from fallowmere.checked_files import DamagedFileError, add_json_digest, read_checked_json
from fallowmere.config import NodeConfig
from fallowmere.errors import FallowmereError
from fallowmere.events import log_event
from fallowmere.files import write_atomically
from fallowmere.runs.catalog import Catalog

FOLLOWER_FILE_NAME = "follower.json"

_logger = logging.getLogger(__name__)


class FollowerState(msgspec.Struct, kw_only=True):
    """What `status` shows, and the catalog before which the bank ignores all others.

    Attributes:
        signed_catalog: `catalog` as it was received, for servers that have lost it in a restore.
        run_failures: The cause for each run that the client will try again, by its id.
        export_failures: Why `current` is not the catalog's current version, by the name of the model.
    """

    format_version: Literal[1] = 1
    models_directory: str
    catalog: Catalog | None = None
    signed_catalog: bytes = b""
    run_failures: dict[str, str] = {}
    export_failures: dict[str, str] = {}


def read_follower_state(state_directory: Path) -> FollowerState | None:
    """Return the stored state, or None if there is no intact one. The servers send the catalog again."""
    try:
        content = read_checked_json(state_directory / FOLLOWER_FILE_NAME)
    except FileNotFoundError:
        return None
    except DamagedFileError as error:
        _logger.warning("%s. A following client replaces it", error)
        return None
    return msgspec.json.decode(content, type=FollowerState)


class FollowerStateFile:
    """Stores each change of `state`, and logs each new failure. A full disk delays only `status`."""

    def __init__(self, node: NodeConfig) -> None:
        self._path = node.state_directory / FOLLOWER_FILE_NAME
        stored = read_follower_state(node.state_directory)
        self.state = FollowerState(
            models_directory=str(node.get_models_directory().absolute()),
            catalog=stored.catalog if stored else None,
            signed_catalog=stored.signed_catalog if stored else b"",
        )
        self._store_state()

    def set_catalog(self, catalog: Catalog, signed_catalog: bytes) -> None:
        """Replace the catalog, and forget the failures of the runs that it does not list."""
        self.state.catalog, self.state.signed_catalog = catalog, signed_catalog
        failures = self.state.run_failures
        self.state.run_failures = {run: cause for run, cause in failures.items() if catalog.find_run(run)}
        self._store_state()

    def set_run_failure(self, run: str, error: BaseException | None) -> None:
        """Record why `run` has failed at this bank, or that it no longer has."""
        if cause := self._set_failure(self.state.run_failures, run, error):
            log_event("run_failed", run=run, cause=cause)
            trace = None if isinstance(error, FallowmereError | OSError) else error
            _logger.error("run %s has failed here, and is tried again: %s", run, cause, exc_info=trace)

    def set_export_failure(self, name: str, error: BaseException | None) -> None:
        """Record why the current version of the model `name` is not installed, or that it is."""
        if cause := self._set_failure(self.state.export_failures, name, error):
            log_event("export_failed", name=name, cause=cause)
            _logger.error("the export of model %r has failed, and is tried again: %s", name, cause)

    def _set_failure(self, failures: dict[str, str], key: str, error: BaseException | None) -> str | None:
        """Return the cause if it is new."""
        is_expected = isinstance(error, FallowmereError | OSError)
        cause = None if error is None else str(error) if is_expected else repr(error)
        if cause == failures.get(key):
            return None
        if cause is None:
            del failures[key]
        else:
            failures[key] = cause
        self._store_state()
        return cause

    def _store_state(self) -> None:
        try:
            write_atomically(self._path, add_json_digest(msgspec.json.encode(self.state)))
        except OSError as error:
            _logger.warning("cannot write %s: %s", self._path, error.strerror)
