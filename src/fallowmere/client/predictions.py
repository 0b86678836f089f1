"""Where a client writes the scores of its test table."""

from pathlib import Path

from fallowmere.config import NodeConfig
from fallowmere.data.files.output_paths import check_outside_tables, check_replaced_file

# The first bytes of a file of scores, as Parquet and as CSV.
_SCORE_FILE_PREFIXES = (b"PAR1", b'"score"')


def check_predictions_path(node: NodeConfig, output_path: Path) -> None:
    """Raise if `output_path` would replace a table of the bank, or a file of its bundle or its state."""
    if node.data_directory is not None:
        check_outside_tables(output_path, node.data_directory)
    check_replaced_file(output_path, [node.bundle_directory, node.state_directory], _SCORE_FILE_PREFIXES)
