"""The second day of `fallowmere demo`: the tables grow, and one command retrains the model at every bank."""

import asyncio
import dataclasses
from collections.abc import Callable
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from fallowmere.client.model_store import ModelStore
from fallowmere.cluster.progress import ProgressListener
from fallowmere.cluster.resident import run_resident_cluster
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.control.service import Service
from fallowmere.data.files.layout import TEST, TRAIN, VALIDATION
from fallowmere.errors import FallowmereError
from fallowmere.generator.banks import create_table_generators
from fallowmere.generator.truth import load_truth
from fallowmere.generator.writer import format_bank_id
from fallowmere.runs.spec import DEFAULT_RUN_NAME
from fallowmere.runs.versions import ModelSeries
from fallowmere.transport.identity import Role

NEW_ROW_SHARE = 0.5
ROUND_COUNT = 18
POLL_INTERVAL_SECONDS, TIMEOUT_SECONDS = 0.25, 120.0
MODELS_DIRECTORY_NAME = "models"


def write_second_day(first_directory: Path, output_directory: Path) -> None:
    """Write the generated tables of `first_directory`, with further training rows of the same banks."""
    settings = load_truth(first_directory).settings
    for index in range(settings.bank_count):
        source, target = (path / format_bank_id(index) for path in (first_directory, output_directory))
        target.mkdir(parents=True)
        for name in (VALIDATION, TEST):
            (target / f"{name}.parquet").hardlink_to(source / f"{name}.parquet")
        first_day = create_table_generators(settings, index)[TRAIN]
        second_day = dataclasses.replace(
            first_day, rng=first_day.rng.spawn(1)[0], row_count=round(NEW_ROW_SHARE * first_day.row_count)
        )
        tables = [
            pq.read_table(source / f"{TRAIN}.parquet"),
            *map(second_day.record_chunk, second_day.draw_chunks()),
        ]
        pq.write_table(pa.concat_tables(tables), target / f"{TRAIN}.parquet")


def run_second_day(run_directory: Path, data_directory: Path, listener: ProgressListener) -> ModelSeries:
    """Retrain unless an earlier call has, and return the versions once every bank has the current one."""
    directory, models = RunDirectory(run_directory), list[ModelSeries]()

    async def operate() -> None:
        # The launch has written new ports into the operator's bundle.
        service = Service(run_directory, TIMEOUT_SECONDS)
        if len((await asyncio.to_thread(service.list_runs)).runs) == 1:
            run_file = data_directory / "retrain.toml"
            run_file.write_text(f"[training]\nseed = 1\n\n[rounds]\ncount = {ROUND_COUNT}\n")
            listener.report_message(f"fallowmere run submit {run_directory} {run_file} --parent current")
            await asyncio.to_thread(service.submit_run, run_file, parent="current")
        await _wait_until(lambda: _has_latest_run_ended(service))
        models.append(await asyncio.to_thread(service.get_model))
        listener.report_message("Waiting until every bank has exported the current version")
        await _wait_until(lambda: _list_bank_versions(directory) == {models[0].current_number})

    run_resident_cluster(directory, data_directory, operate, listener)
    return models[0]


def _has_latest_run_ended(service: Service) -> bool:
    run = service.list_runs().runs[-1]
    if run.failure:
        raise FallowmereError(f"run {run.id} has failed: {run.failure}")
    return run.status.has_ended


def _list_bank_versions(directory: RunDirectory) -> set[int | None]:
    versions = (
        ModelStore(path / MODELS_DIRECTORY_NAME, DEFAULT_RUN_NAME).read_current()
        for path in directory.get_role_directory(Role.CLIENT).iterdir()
    )
    return {version.record.number if version else None for version in versions}


async def _wait_until(condition: Callable[[], bool]) -> None:
    while True:
        if await asyncio.to_thread(condition):
            return
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
