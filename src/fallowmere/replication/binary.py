"""Finds the etcd executable, and installs it when the machine has none."""

import asyncio
import fcntl
import hashlib
import io
import os
import platform
import re
import shutil
import subprocess
import tarfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import platformdirs

from fallowmere.errors import FallowmereError, InputError
from fallowmere.files import open_atomically

MIN_VERSION = (3, 4, 16)
_MIN_VERSION_TEXT = ".".join(map(str, MIN_VERSION))
# conda-forge builds etcd for no other Linux platform.
PACKAGE_PATH = "linux-64/etcd-3.4.16-ha8f183a_0.tar.bz2"
PACKAGE_SHA256 = "0ecaf7feef2caa0eb0d9f7fb5054c40a54d269167020ec870f8697617361e8a4"
EXECUTABLE_SHA256 = "2f41d4e180d766213eba231a2e86e3d9f6c04a37df7af0a3da6941fec8d09677"
_INSTALL_ADVICE = f"Install etcd {_MIN_VERSION_TEXT} or later, for example the Debian package etcd-server"


def find_etcd(configured_path: Path | None = None) -> Path:
    """Return `configured_path`, else `etcd` from PATH, else a pinned build in the user's cache.

    The first call that needs the cached build downloads it. Concurrent processes wait for that download.
    """
    path = Path(configured_path or shutil.which("etcd") or _install_etcd())
    read_etcd_version(path)
    return path


def read_etcd_version(path: Path) -> tuple[int, ...]:
    """Return the version of the etcd executable `path`, and raise `InputError` if it is too old."""
    try:
        output = subprocess.run([path, "--version"], capture_output=True, check=False).stdout
    except OSError as error:
        raise InputError(f"cannot run the etcd executable {path}: {error}") from error
    match = re.match(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", output)
    if match is None or (version := tuple(map(int, match.groups()))) < MIN_VERSION:
        raise InputError(
            f"{path} --version printed {output[:40]!r}, expected etcd {_MIN_VERSION_TEXT} or later; "
            "set etcd_path in node.toml to such an executable"
        )
    return version


def _install_etcd() -> Path:
    directory = platformdirs.user_cache_path("fallowmere", ensure_exists=True)
    executable = directory / "etcd" / "bin" / "etcd"
    with (directory / "etcd.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if (
            not executable.exists()
            or hashlib.sha256(executable.read_bytes()).hexdigest() != EXECUTABLE_SHA256
        ):
            # The calling thread may already run an event loop.
            with ThreadPoolExecutor(1) as executor:
                content = _extract_executable(executor.submit(asyncio.run, _download_package()).result())
            executable.parent.mkdir(parents=True, exist_ok=True)
            with open_atomically(executable) as file:
                file.write(content)
                os.fchmod(file.fileno(), 0o755)
    return executable


async def _download_package() -> bytes:
    if (machine := platform.machine()) != "x86_64":
        raise FallowmereError(
            f"etcd is not on PATH, and conda-forge has none for {machine}. {_INSTALL_ADVICE}"
        )
    # This costs 100 ms and starts threads, and is needed once per machine.
    from rattler import Channel, Client
    from rattler.package_streaming import download_bytes

    try:
        return await download_bytes(Client(), Channel("conda-forge").base_url + PACKAGE_PATH)
    except Exception as error:  # rattler's errors have no common base class.
        raise FallowmereError(
            f"etcd is not on PATH, and downloading it from conda-forge failed: {error}. {_INSTALL_ADVICE}"
        ) from error


def _extract_executable(package: bytes) -> bytes:
    if (digest := hashlib.sha256(package).hexdigest()) != PACKAGE_SHA256:
        raise FallowmereError(
            f"{PACKAGE_PATH} has SHA-256 {digest}, expected {PACKAGE_SHA256}. {_INSTALL_ADVICE}"
        )
    # Iteration stops at the entry, whereas a lookup by name would decompress the whole archive first.
    with tarfile.open(fileobj=io.BytesIO(package)) as archive:
        file = archive.extractfile(next(entry for entry in archive if entry.name == "bin/etcd"))
        assert file is not None
        return file.read()
