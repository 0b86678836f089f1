"""The load generator's banks finish a masked run against real servers."""

import subprocess
import sys

from benchmarks.load.report import measure_load
from tests.support.commands import run_command

BANK_COUNT = 12


def test_hosted_banks_contribute_valid_uploads_and_get_the_model(tmp_path):
    run_command("generate", tmp_path / "data", "--banks", 2, "--min-rows", 5000)
    options = {"banks": BANK_COUNT, "rounds": 4, "model": "small", "processes": 1, "seconds": 300}
    arguments = [f"--{name}={value}" for name, value in (options | {"output": tmp_path / "load"}).items()]
    subprocess.run(
        [sys.executable, "-m", "benchmarks.load", "local", tmp_path / "data", *arguments], check=True
    )

    figures = measure_load(tmp_path / "load" / "run")

    assert figures["join"]["joined_banks"] == figures["total"]["finished_banks"] == BANK_COUNT
    assert figures["total"]["merged_banks"] == BANK_COUNT
    assert figures["total"]["rejected_uploads"] == 0
