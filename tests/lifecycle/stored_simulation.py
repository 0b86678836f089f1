"""A finished `simulate` run of an earlier commit on generated tables. To write fixtures/run_COMMIT.tar.xz:

    python -m tests.lifecycle.stored_simulation COMMIT PATH_OF_ITS_FALLOWMERE_COMMAND

The archive has `data`, `run`, and for each of `EXPORT_OPTIONS` an export with `scores.parquet`, its scores of
`SCORED_TABLE`. It has no TLS keys, certificates or etcd directories. Its paths are relative to its root.
"""

import contextlib
import fnmatch
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from tests.support.stored_runs import FIXTURE_DIRECTORY

STORED_ROUND_COUNT = 4
EXPORT_OPTIONS = {"bank-export": ("--bank", "bank-0001"), "operator-export": ()}
SCORED_TABLE = "data/bank-0001/test.parquet"
OMITTED_NAMES = (
    *("*.pem", "registry.json", "*.service", "etcd*", "probe.bin", "snapshots"),
    *("*lock", ".locks", "logs", "report.html", "model.onnx", "_truth"),
)


def filter_member(member):
    return None if any(fnmatch.fnmatch(Path(member.name).name, name) for name in OMITTED_NAMES) else member


def write_fixture(commit, program):
    def run_program(*arguments):
        subprocess.run([program, *map(str, arguments)], check=True)

    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        sizes = ("--banks", 3, "--min-rows", 100, "--trusted-rows", 300, "--test-frauds", 1)
        run_program("generate", "data", *sizes, "--seed", 3)
        run_program("simulate", "data", "--output", "run", "--rounds", STORED_ROUND_COUNT, "--head", "local")
        for name, options in EXPORT_OPTIONS.items():
            run_program("export", "run", *options, "--output", name)
            run_program("predict", name, SCORED_TABLE, "--output", f"{name}/scores.parquet")
        path = Path("run/simulation.json")
        path.write_text(path.read_text().replace(f"{Path.cwd()}/", ""))
        with tarfile.open(FIXTURE_DIRECTORY / f"run_{commit}.tar.xz", "w:xz", preset=9) as archive:
            for name in ("data", "run", *EXPORT_OPTIONS):
                archive.add(name, filter=filter_member)


if __name__ == "__main__":
    write_fixture(*sys.argv[1:])
