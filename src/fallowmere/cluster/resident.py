"""Runs the cluster of a finished local run again, as a service whose clients follow every run."""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path

from msgspec.structs import replace

from fallowmere.cluster.addresses import PortReservations
from fallowmere.cluster.launcher import Launcher
from fallowmere.cluster.progress import ProgressListener
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.cluster.topology import plan_run
from fallowmere.errors import InputError
from fallowmere.files import lock_directory, write_atomically
from fallowmere.replication.binary import find_etcd
from fallowmere.toml_files import encode_toml


def run_resident_cluster(
    directory: RunDirectory,
    data_directory: Path,
    operate: Callable[[], Awaitable[None]],
    listener: ProgressListener,
) -> None:
    """Keep every process of `directory` running on the tables in `data_directory` until `operate` returns."""
    if (stored := directory.read_manifest()) is None:
        raise InputError(f"{directory.path} is not the RUN_DIR of a started run")
    manifest = replace(stored, data_directory=str(data_directory.absolute()))
    with lock_directory(directory.path), PortReservations() as reservations:
        run = plan_run(manifest.settings, manifest.schema, list(manifest.table_bytes), reservations)
        write_atomically(directory.config_path, encode_toml(run), is_private=False)
        asyncio.run(Launcher(run, directory, manifest, find_etcd(), None, listener, operate).run_cluster())
