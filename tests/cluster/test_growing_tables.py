"""`simulate` on a table that is being written."""

import subprocess
import time

from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.data.indexing.index import find_latest_index
from fallowmere.data.indexing.versions import has_changed
from tests.cluster.test_simulate import COMMAND
from tests.support.table_writers import append_bytes, split_csv
from tests.support.tables import SCHEMA, create_table, write_bank


def test_run_starts_once_the_table_is_complete(tmp_path):
    table = create_table(1000, 50)
    bank_directory = write_bank(tmp_path / "data" / "bank", table, table)
    (bank_directory / "validation.parquet").unlink()
    start, parts = split_csv(table, 60)
    (path := bank_directory / "validation.csv").write_bytes(start)
    directory = RunDirectory(tmp_path / "run")
    arguments = ["simulate", tmp_path / "data", "--output", directory.path, "--rounds", "2"]
    with (
        (log_path := tmp_path / "log").open("w") as log_file,
        subprocess.Popen([*COMMAND, *arguments], stdout=log_file, stderr=log_file) as launcher,
    ):
        while launcher.poll() is None and "validation.csv is being written" not in log_path.read_text():
            append_bytes(path, parts.pop())
            time.sleep(0.2)
        append_bytes(path, b"".join(parts))
    assert launcher.returncode == 0, log_path.read_text()
    assert find_latest_index(SCHEMA, directory.get_cache_directory("bank")).validation.count_rows(0) == 950
    manifest = directory.read_manifest()
    assert manifest.table_bytes["bank"][1] == path.stat().st_size
    assert not has_changed(bank_directory, manifest.data_versions["bank"])
