"""The archives that earlier releases wrote."""

import tarfile
from pathlib import Path

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures"


def extract_fixture(name, directory):
    """Extract fixtures/`name`.tar.xz into `directory`."""
    with tarfile.open(FIXTURE_DIRECTORY / f"{name}.tar.xz") as archive:
        archive.extractall(directory, filter="data")
