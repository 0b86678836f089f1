import json
import os
import stat
import subprocess
import sys

import pytest

from fallowmere.events import EVENT_FILE_NAME
from fallowmere.files import write_atomically


@pytest.mark.parametrize(
    ("umask", "replaced_mode", "is_private", "expected_mode"),
    [
        (0o022, None, False, 0o644),
        (0o027, None, False, 0o640),
        (0o077, 0o640, False, 0o640),
        (0o022, 0o600, False, 0o600),
        (0o000, None, True, 0o600),
        (0o000, 0o666, True, 0o600),
    ],
)
def test_mode_of_a_written_file(tmp_path, umask, replaced_mode, is_private, expected_mode):
    path = tmp_path / "file"
    if replaced_mode is not None:
        path.touch()
        path.chmod(replaced_mode)
    previous_umask = os.umask(umask)
    try:
        write_atomically(path, b"content", is_private=is_private)
    finally:
        os.umask(previous_umask)
    assert stat.S_IMODE(path.stat().st_mode) == expected_mode


@pytest.mark.parametrize("stored_lines", [b"", b'{"event":"whole"}\n', b'{"event":"cut'])
def test_event_log_has_no_empty_line(tmp_path, stored_lines):
    (path := tmp_path / EVENT_FILE_NAME).write_bytes(stored_lines)
    program = "import pathlib, fallowmere.events as events; events.open_event_log(pathlib.Path())"
    subprocess.run([sys.executable, "-c", program], cwd=tmp_path, check=True)
    *earlier_lines, last_line = path.read_bytes().splitlines()
    assert earlier_lines == stored_lines.splitlines()
    assert json.loads(last_line)["event"] == "process_started"
