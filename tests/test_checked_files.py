import json
from contextlib import suppress

import pytest

from fallowmere import checked_files
from fallowmere.checked_files import (
    DamagedFileError,
    add_digest,
    add_json_digest,
    get_digest_path,
    read_checked,
    read_checked_json,
    read_with_digest_file,
    write_with_digest_file,
)
from fallowmere.files import write_atomically
from tests.support.damage import iterate_damaged_copies

CONTENT = b'{"format_version":1,"charges":[[1.5,4000]]}'
LEGACY_PREFIXES = (b'{"format_version":1,',)


@pytest.mark.parametrize(
    ("stored", "read_file"),
    [(b"".join(add_digest(CONTENT)), read_checked), (add_json_digest(CONTENT), read_checked_json)],
    ids=["binary", "json"],
)
def test_no_damage_passes_as_a_new_or_a_legacy_file(tmp_path, stored, read_file):
    path = tmp_path / "file"
    for intact in (stored, CONTENT):
        path.write_bytes(intact)
        assert read_file(path, LEGACY_PREFIXES) == CONTENT
    for damaged in iterate_damaged_copies(stored):
        path.write_bytes(damaged)
        with pytest.raises(DamagedFileError, match=f"{path} is damaged"):
            read_file(path, LEGACY_PREFIXES)


def test_json_with_a_digest_is_json():
    assert json.loads(add_json_digest(CONTENT))["content"] == json.loads(CONTENT)


def test_digest_file_covers_the_unchanged_content(tmp_path):
    write_with_digest_file(path := tmp_path / "blob", CONTENT)
    assert path.read_bytes() == read_with_digest_file(path) == CONTENT
    for damaged in iterate_damaged_copies(CONTENT):
        path.write_bytes(damaged)
        with pytest.raises(DamagedFileError, match=f"{path} is damaged"):
            read_with_digest_file(path)
    get_digest_path(path).write_bytes(b"")
    with pytest.raises(DamagedFileError):
        read_with_digest_file(path)


def test_rewrite_does_not_legitimize_damaged_content(tmp_path):
    write_with_digest_file(path := tmp_path / "blob", CONTENT)
    path.write_bytes(b"damaged")
    write_with_digest_file(path, CONTENT)
    path.write_bytes(b"damaged")
    with pytest.raises(DamagedFileError):
        read_with_digest_file(path)


@pytest.mark.parametrize("has_digest", [False, True])
@pytest.mark.parametrize("write_count", [0, 1, 2])
def test_crash_between_the_two_writes_leaves_a_valid_pair(tmp_path, monkeypatch, has_digest, write_count):
    (write_with_digest_file if has_digest else write_atomically)(path := tmp_path / "blob", b"old")
    writes = iter([write_atomically] * write_count)
    monkeypatch.setattr(checked_files, "write_atomically", lambda *arguments: next(writes)(*arguments))
    with suppress(StopIteration):
        write_with_digest_file(path, b"new")
    assert read_with_digest_file(path) == (b"new" if write_count == 2 else b"old")
