"""The baselines of `fallowmere demo`, which are trained in the simulator."""

import multiprocessing
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from fallowmere.bilevel.registry import complete_options
from fallowmere.concurrency import count_cores
from fallowmere.data.files.layout import list_banks
from fallowmere.data.schema import SCHEMA_FILE_NAME
from fallowmere.protocol.settings import CONVERGED_METRIC
from fallowmere.training.quality import Quality, summarize_quality
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator


def train_baselines(data_directory: Path, round_count: int) -> dict[str, Quality]:
    """Return the quality of each baseline by its name, with the demo's model and at most its rounds."""
    banks = list_banks(data_directory)
    options = complete_options("fedadam", {}, round_count=round_count, bank_count=len(banks))
    settings = TrainingSettings(algorithm="fedadam", head="local", options=options)
    with ProcessPoolExecutor(count_cores(), multiprocessing.get_context("spawn")) as executor:
        fedadam = executor.submit(_train_consortium, settings, data_directory, round_count)
        futures = [executor.submit(_train_alone, data_directory, bank, round_count) for bank in banks]
        alone = {bank: quality for future in futures for bank, quality in future.result().banks.items()}
        return {"FedAdam with private heads": fedadam.result(), "Each bank alone": summarize_quality(alone)}


def _train_alone(data_directory: Path, bank: str, round_count: int) -> Quality:
    with tempfile.TemporaryDirectory() as directory_name:
        for name in (SCHEMA_FILE_NAME, bank):
            Path(directory_name, name).symlink_to((data_directory / name).absolute())
        return _train_consortium(TrainingSettings(), Path(directory_name), round_count)


def _train_consortium(settings: TrainingSettings, data_directory: Path, round_count: int) -> Quality:
    with tempfile.TemporaryDirectory() as cache_name:
        simulator = Simulator(settings, data_directory, Path(cache_name))
        for _ in range(round_count):
            if simulator.run_round(simulator.bank_ids).get(CONVERGED_METRIC):
                break
        return simulator.evaluate()
