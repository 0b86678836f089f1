"""Finding and installing etcd."""

import asyncio
import hashlib
import tarfile
from concurrent.futures import ThreadPoolExecutor

import pytest

from fallowmere.errors import FallowmereError, InputError
from fallowmere.replication import binary
from fallowmere.replication.binary import find_etcd


def write_executable(path, version):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    path.chmod(0o755)
    return path


def test_configured_path_comes_before_the_search_path(tmp_path, monkeypatch):
    on_path = write_executable(tmp_path / "bin" / "etcd", "3.5.2")
    configured = write_executable(tmp_path / "custom", "3.4.16")
    monkeypatch.setenv("PATH", str(on_path.parent))
    assert (find_etcd(), find_etcd(configured)) == (on_path, configured)


def test_missing_or_old_executable_is_named(tmp_path):
    with pytest.raises(InputError, match="absent"):
        find_etcd(tmp_path / "absent")
    with pytest.raises(InputError, match=r"3\.3\.25.*3\.4\.16 or later"):
        find_etcd(write_executable(tmp_path / "etcd", "3.3.25"))


@pytest.fixture
def downloads(tmp_path, monkeypatch):
    """Pin a small package, and return the list whose last item each download returns and repeats."""
    executable = write_executable(tmp_path / "source" / "etcd", "3.4.16")
    with tarfile.open(tmp_path / "package", "w:bz2") as archive:
        archive.add(executable, "bin/etcd")
    packages = [(tmp_path / "package").read_bytes()]

    async def download_package():
        await asyncio.sleep(0.1)
        packages.append(packages[-1])
        return packages[-1]

    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(binary, "_download_package", download_package)
    monkeypatch.setattr(binary, "PACKAGE_SHA256", hashlib.sha256(packages[0]).hexdigest())
    monkeypatch.setattr(binary, "EXECUTABLE_SHA256", hashlib.sha256(executable.read_bytes()).hexdigest())
    return packages


def test_concurrent_callers_install_once(tmp_path, downloads):
    with ThreadPoolExecutor(4) as executor:
        paths = set(executor.map(find_etcd, [None] * 4))
    assert paths == {tmp_path / "fallowmere" / "etcd" / "bin" / "etcd"}
    assert len(downloads) == 2


def test_package_with_another_digest_is_refused(tmp_path, downloads):
    downloads[0] += b"\0"
    with pytest.raises(FallowmereError, match=f"expected {binary.PACKAGE_SHA256}"):
        find_etcd()
    assert not (tmp_path / "fallowmere" / "etcd").exists()


def test_changed_executable_in_the_cache_is_replaced_before_it_runs(downloads):
    write_executable(find_etcd(), "9.9.9")
    assert binary.read_etcd_version(find_etcd()) == (3, 4, 16)
