"""Measures how many of the labels that `explain` suspects are wrong, on data of `public_data`.

Usage: python -m benchmarks.learning.label_errors DATA_DIR [--rounds N] [--top N]
"""

import tempfile
from collections import defaultdict
from pathlib import Path

import click
import numpy as np
import pyarrow.parquet as pq

from benchmarks.learning.reporting import limit_threads, print_table
from benchmarks.real_size.extracts import TRUE_LABEL
from fallowmere.data.files.layout import TRAIN, require_table
from fallowmere.data.reader import iterate_rows
from fallowmere.serving.explain import explain_labels
from fallowmere.serving.local_bank import LocalBank
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator


@click.command(help=__doc__)
@click.argument("data_directory", type=Path)
@click.option("--rounds", "round_count", default=30)
@click.option("--top", "suspect_count", default=10)
def main(data_directory: Path, round_count: int, suspect_count: int) -> None:
    """Print the share of wrong labels under each ranking, as the mean over the banks."""
    limit_threads()
    shares = defaultdict(lambda: {1: [], 0: []})
    with tempfile.TemporaryDirectory() as directory:
        simulator = Simulator(TrainingSettings(), data_directory, Path(directory, "cache"))
        for _ in range(round_count):
            simulator.run_round(simulator.bank_ids)
        model, schema = simulator.get_model(), simulator.schema
        for name in simulator.bank_ids:
            bank = LocalBank(name, data_directory / name, Path(directory, name))
            path, parameters = require_table(bank.data_directory, TRAIN), bank.personalize_model(model)
            labels, true_labels = map(
                np.asarray, pq.read_table(path, columns=[schema.label, TRUE_LABEL]).columns
            )
            batches = iterate_rows(path, schema, model.scaling)
            scores = np.concatenate([simulator.learner.model.score(parameters, rows) for rows in batches])
            suspects = explain_labels(model, bank, suspect_count).suspects
            for label in np.unique(labels).tolist():
                indices = np.flatnonzero(labels == label)
                for ranking, selected in {
                    "At random": indices,
                    "By score": indices[np.argsort((2 * label - 1) * scores[indices])[:suspect_count]],
                    "`explain`": [suspect.row - 1 for suspect in suspects if suspect.label == label],
                }.items():
                    shares[ranking][label].append(np.mean(true_labels[selected] != label))
    rows = [
        [ranking, *(f"{np.mean(values):.1%}" for values in row.values())] for ranking, row in shares.items()
    ]
    print_table("Share of wrong labels", ["", "labelled fraud", "labelled legitimate"], rows)


if __name__ == "__main__":
    main()
