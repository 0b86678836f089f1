"""Keeps the coordinators' witness files in the run directory between two launches.

A replica without its witness counts as rebooted, and a masked run then skips its open round.
"""

import shutil
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress

from fallowmere.replication.witness import get_witness_path
from fallowmere.run_layout import RunLayout
from fallowmere.transport.identity import Role


@contextmanager
def keep_witnesses(layout: RunLayout, names: Iterable[str]) -> Iterator[None]:
    """Put the witnesses of `names` into shared memory for the block, after which no process may run."""
    paths = {
        layout.witnesses_directory / name: get_witness_path(
            layout.get_state_directory(Role.COORDINATOR, name)
        )
        for name in names
    }
    for stored_path, live_path in paths.items():
        # A missing witness is safe.
        with suppress(OSError):
            content = stored_path.read_bytes()
            stored_path.unlink()
            live_path.unlink(missing_ok=True)
            with live_path.open("xb") as file:
                file.write(content)
    try:
        yield
    finally:
        for stored_path, live_path in paths.items():
            with suppress(OSError):
                layout.witnesses_directory.mkdir(exist_ok=True)
                shutil.copyfile(live_path, stored_path, follow_symlinks=False)
            live_path.unlink(missing_ok=True)
