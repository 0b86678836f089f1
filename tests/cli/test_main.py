"""The entry point of the `fallowmere` command."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from fallowmere import cli
from fallowmere.cli.main import COMMAND_SUMMARIES
from tests.support.tables import write_bank


def run_python(*arguments, **options):
    return subprocess.run([sys.executable, *map(str, arguments)], capture_output=True, text=True, **options)


def test_help_lists_every_command_without_importing_one():
    result = run_python("-X", "importtime", "-m", "fallowmere", "--help")
    modules = {path.stem for path in Path(cli.__file__).parent.glob("[a-z]*.py")} - {"main"}
    assert {name.replace("-", "_") for name in COMMAND_SUMMARIES} == modules
    assert all(f"\n  {name} " in result.stdout for name in COMMAND_SUMMARIES)
    assert "click" in result.stderr
    assert "numpy" not in result.stderr


def test_signing_request_loads_no_kernels(tmp_path):
    arguments = ("provision", "request", "bank-a", "--output", tmp_path)
    result = run_python("-X", "importtime", "-m", "fallowmere", *arguments)
    assert (tmp_path / "bank-a.csr").exists()
    assert "numba" not in result.stderr


def test_user_without_a_writable_kernel_cache_can_train(tmp_path):
    data_directory = write_bank(tmp_path / "data" / "bank").parent
    (tmp_path / "file").touch()
    variables = {
        "NUMBA_CACHE_LOCATOR_CLASSES": "UserProvidedCacheLocator",
        "NUMBA_CACHE_DIR": str(tmp_path / "file" / "cache"),
    }
    arguments = ("simulate", data_directory, "--output", tmp_path / "run", "--model=full", "--algorithm=noop")
    result = run_python("-m", "fallowmere", *arguments, "--rounds=2", env=os.environ | variables)
    assert result.returncode == 0, result.stderr


def test_client_starts_without_pandas_and_can_still_import_it():
    pytest.importorskip("pandas")
    script = (
        "import gc, sys; from fallowmere.cli.main import main; main.get_command(None, 'client');"
        "print('pandas' in sys.modules, gc.isenabled());"
        "import pyarrow as pa; print(pa.table({'a': [1, 2]}).to_pandas().shape)"
    )
    assert run_python("-c", script).stdout.splitlines() == ["False True", "(2, 1)"]
