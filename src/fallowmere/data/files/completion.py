"""What a table's writer shows of its progress: completion markers, a footer, an open file."""

import os
import stat
from contextlib import suppress
from pathlib import Path

from fallowmere.data.files.snapshot import TableSnapshot
from fallowmere.data.files.table_formats import DELTA_LOG_NAME

MARKER_SUFFIX = ".complete"
_SUCCESS_NAME = "_SUCCESS"
_PARQUET_TAIL_BYTES = 4096


def get_marker_path(table_path: Path) -> Path:
    """Return the file that a writer touches after the table, such as `train.complete` for `train.csv.gz`."""
    return table_path.parent / (table_path.name.partition(".")[0].lower() + MARKER_SUFFIX)


def find_marker_lead(snapshot: TableSnapshot, marker_path: Path) -> int | None:
    """Return the nanoseconds from the table's last write to that of `marker_path`, if that exists."""
    try:
        return marker_path.stat().st_ctime_ns - snapshot.last_write_ns
    except OSError:
        return None


def is_committed(snapshot: TableSnapshot) -> bool:
    """Return whether the table has a Delta Lake log, or a `_SUCCESS` file that followed its last write.

    An older `_SUCCESS` shows nothing, because a copy of the directory can have its files in any order.
    """
    lead_ns = find_marker_lead(snapshot, snapshot.path / _SUCCESS_NAME)
    return (lead_ns is not None and lead_ns >= 0) or (snapshot.path / DELTA_LOG_NAME).exists()


def has_final_footer(snapshot: TableSnapshot) -> bool:
    """Return whether the table is one Parquet file that has its footer, which is written last.

    fastparquet can append to a file, and writes a valid footer after each part.
    """
    if [file.path for file in snapshot.files] != [snapshot.path]:
        return False
    with suppress(OSError), snapshot.path.open("rb") as file:
        file.seek(max(snapshot.files[0].size - _PARQUET_TAIL_BYTES, 1))
        tail = file.read(_PARQUET_TAIL_BYTES)
        return tail.endswith(b"PAR1") and b"fastparquet" not in tail
    return False


def find_open_files(snapshot: TableSnapshot) -> dict[Path, int]:
    """Return the table's files that a process has open for writing, each with the id of that process.

    Linux shows only the processes of this machine, and except to root only those of this user; see proc(5).
    """
    paths, open_files = {os.path.realpath(file.path): file.path for file in snapshot.files}, {}
    for process_directory in Path("/proc").glob("[0-9]*"):
        with suppress(OSError), os.scandir(process_directory / "fd") as links:
            for link in links:
                with suppress(OSError):
                    path = paths.get(os.readlink(link))  # noqa: PTH115
                    if path and link.stat(follow_symlinks=False).st_mode & stat.S_IWUSR:
                        open_files[path] = int(process_directory.name)
    return open_files
