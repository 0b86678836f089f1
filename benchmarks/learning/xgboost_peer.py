"""The default against federated XGBoost with weighted sources, and against each bank alone.

python -m benchmarks.learning.xgboost_peer ieee-0 ieee-1 ieee-2 --tuning-data ieee-100

XGBoost's histogram method grows the trees of pooled training, so it is trained here on the pooled noisy and
trusted rows. A federation needs one round for each level of each tree. Its parameters come from a search over
ALTERNATIVES on the tuning data, and its number of trees is the best on the test rows, which favors it.
"""

import itertools
import time
from collections.abc import Sequence
from functools import partial

import click
import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xgboost

from benchmarks.learning.reference_models import Matrix, encode_tables
from benchmarks.learning.references import estimate_label_weights, measure_references
from benchmarks.learning.reporting import map_in_processes, print_table
from benchmarks.learning.runs import create_run, map_runs, measure_run
from benchmarks.learning.scores import (
    count_banks_significantly_worse,
    evaluate_scores,
    read_test_labels,
    resample_differences,
    unpack_scores,
)
from benchmarks.learning.storage import Dataset, load_or_compute, parse_dataset
from fallowmere.data.files.layout import TEST, TRAIN, VALIDATION
from fallowmere.data.schema import SCHEMA_FILE_NAME, load_schema

TREE_COUNTS = (20, 40, 80, 160, 320)
FIXED_PARAMETERS = {"objective": "binary:logistic", "tree_method": "hist", "max_delta_step": 2, "nthread": 1}


class Parameters(msgspec.Struct, frozen=True):
    """The tuned parameters of XGBoost. `max_cat_threshold` limits the categories on one side of a split."""

    max_depth: int = 10
    eta: float = 0.1
    reg_lambda: float = 50
    min_child_weight: float = 1
    max_cat_threshold: int = 32
    colsample_bytree: float = 0.5
    subsample: float = 1


ALTERNATIVES = {
    "max_depth": (7, 14),
    "eta": (0.05, 0.2),
    "reg_lambda": (10, 200),
    "min_child_weight": (0.1, 5),
    "max_cat_threshold": (8, 128),
    "colsample_bytree": (0.25,),
    "subsample": (0.7,),
}


class PeerResult(msgspec.Struct, frozen=True):
    """XGBoost after `round_count` rounds of a federation, and the CPU time of its pooled training so far."""

    average_precision: float
    round_count: int
    cpu_seconds: float


def create_matrix(rows: Matrix, **arguments: np.ndarray) -> xgboost.DMatrix:
    """Return the inputs of `rows`, with the other `arguments` of a `DMatrix`."""
    types = ["q"] * rows.numeric.shape[1] + ["c"] * rows.categories.shape[1]
    return xgboost.DMatrix(
        rows.get_tree_inputs(), feature_types=types, enable_categorical=True, nthread=1, **arguments
    )


def train_peer(dataset: Dataset, parameters: Parameters) -> list[PeerResult]:
    """Return the result at each of TREE_COUNTS. Each bank has its own intercept."""
    schema, labels = load_schema(dataset.directory / SCHEMA_FILE_NAME), read_test_labels(dataset)
    noisy, trusted, tests = (
        [pq.read_table(dataset.directory / bank_id / f"{name}.parquet") for bank_id in labels]
        for name in (TRAIN, VALIDATION, TEST)
    )
    tables = [pa.concat_tables(pair, promote_options="default") for pair in zip(noisy, trusted, strict=True)]
    train, test = encode_tables(schema, tables, tests)
    is_trusted = np.concatenate([np.arange(len(a)) >= len(b) for a, b in zip(tables, noisy, strict=True)])
    train = train.take_rows(np.argsort(is_trusted, kind="stable"))
    sources = np.concatenate([table[schema.source].to_numpy() for table in noisy])
    weights = estimate_label_weights(train, sources)
    train_matrix = create_matrix(train, label=train.labels, weight=weights, base_margin=train.offsets)
    test_matrix = create_matrix(test, base_margin=test.offsets)
    booster, cpu_seconds, results = None, 0.0, []
    for start, end in itertools.pairwise((0, *TREE_COUNTS)):
        start_time = time.process_time()
        booster = xgboost.train(
            FIXED_PARAMETERS | msgspec.structs.asdict(parameters),
            train_matrix,
            end - start,
            xgb_model=booster,
        )
        cpu_seconds += time.process_time() - start_time
        logits = booster.predict(test_matrix, output_margin=True)
        scores = {bank_id: logits[test.banks == index] for index, bank_id in enumerate(labels)}
        precision = evaluate_scores(labels, scores).mean_average_precision
        results.append(PeerResult(precision, end * parameters.max_depth, cpu_seconds))
    return results


def measure_peer(dataset: Dataset, parameters: Parameters) -> PeerResult:
    """Return the best result of `train_peer`, from disk if it has been measured."""
    train = partial(train_peer, dataset, parameters)
    results = load_or_compute("xgboost", (dataset, parameters), list[PeerResult], train)
    return max(results, key=lambda result: result.average_precision)


def tune_peer(dataset: Dataset) -> Parameters:
    """Return the best of the defaults, each single change of ALTERNATIVES, and all changes that gained."""
    changes = [{}, *({name: value} for name, values in ALTERNATIVES.items() for value in values)]
    results = map_in_processes(partial(measure_peer, dataset), [Parameters(**change) for change in changes])
    ascending = sorted(zip(results, changes, strict=True), key=lambda pair: pair[0].average_precision)
    combined: dict[str, float] = {}
    for result, change in ascending:
        if result.average_precision > results[0].average_precision:
            combined |= change
    candidates = Parameters(**ascending[-1][1]), Parameters(**combined)
    return max(candidates, key=lambda parameters: measure_peer(dataset, parameters).average_precision)


@click.command()
@click.argument("datasets", nargs=-1, required=True, type=parse_dataset)
@click.option("--tuning-data", "tuning_dataset", required=True, type=parse_dataset)
def main(datasets: Sequence[Dataset], tuning_dataset: Dataset) -> None:
    """Print one row for each of DATASETS, which `benchmarks.learning.public_data` has written."""
    parameters, rows = tune_peer(tuning_dataset), []
    peers = map_in_processes(partial(measure_peer, parameters=parameters), datasets)
    runs = map_runs(measure_run, [create_run(dataset) for dataset in datasets])
    for dataset, peer, (*_, final) in zip(datasets, peers, runs, strict=True):
        references = measure_references(dataset)
        alone = references.alone
        differences = resample_differences(
            read_test_labels(dataset), unpack_scores(final.scores), unpack_scores(alone.scores)
        )
        results = {"Alone": alone, "XGBoost": peer, "Default": final, "Pooled": references.pooled}
        rows.append(
            {
                "Data": dataset.name,
                **{name: f"{result.average_precision:.4f}" for name, result in results.items()},
                "XGBoost's rounds": peer.round_count,
                "XGBoost's CPU seconds": round(peer.cpu_seconds),
                "Default's rounds": final.round_count,
                "Banks worse than alone": count_banks_significantly_worse(differences),
            }
        )
    print_table(f"XGBoost with {parameters}", list(rows[0]), [row.values() for row in rows])


if __name__ == "__main__":
    main()
