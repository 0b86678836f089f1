"""The entry point of the `fallowmere` command."""

import os
import subprocess
import sys
from pathlib import Path

from fallowmere import cli
from fallowmere.cli.main import COMMAND_SUMMARIES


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


def test_user_without_a_writable_kernel_cache_gets_advice(tmp_path):
    (tmp_path / "file").touch()
    variables = {
        "NUMBA_CACHE_LOCATOR_CLASSES": "UserProvidedCacheLocator",
        "NUMBA_CACHE_DIR": str(tmp_path / "file" / "cache"),
    }
    result = run_python(
        "-m", "fallowmere", "export", tmp_path, "--output", tmp_path, env=os.environ | variables
    )
    assert result.returncode == 1
    assert result.stderr.startswith("Error: there is no writable directory for the compiled kernels")
