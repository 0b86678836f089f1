"""Plays the days, and measures what the banks score with."""

import asyncio
import random
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import tomli_w

from benchmarks.thirty_days.cluster import Cluster
from benchmarks.thirty_days.data import DAILY_SCHEMA, BankHistory
from fallowmere import api
from fallowmere.generator import GeneratorSettings
from fallowmere.generator.writer import format_bank_id
from fallowmere.runs.entries import RunEntry
from fallowmere.training.quality import compute_bank_quality, summarize_quality
from fallowmere.training.tensor_files import read_tensor_file

MODEL_NAME, COLD_NAME = "default", "cold"
TIMEOUT_SECONDS = 600.0


@dataclass(frozen=True)
class Plan:
    """What happens in the month.

    Attributes:
        data: Its `bank_count` includes those that join.
        change_count: This many banks join, and as many leave, evenly spread over the days.
        day_seconds: The period of the schedule. Without it, the operator submits each day's run at once.
        training_table: The `[training]` and `[rounds]` of every run.
    """

    data: GeneratorSettings
    day_count: int = 30
    change_count: int = 2
    day_seconds: float | None = None
    training_table: dict = field(default_factory=dict)


@dataclass(frozen=True)
class Day:
    """A run, and the mean AP on the last day's distribution of the `current` exports after it."""

    run: RunEntry
    bank_count: int
    is_promoted: bool
    average_precision: float


@dataclass(frozen=True)
class Outcome:
    """`days[0]` is the cold start of day 0, and `cold` another one on the tables of the last day."""

    days: list[Day]
    cold: Day
    missed_day_count: int
    fault_counts: dict[str, int]
    audit_exit_code: int
    audit_output: str


class Month:
    """Only the operator acts. A bank gets new tables, and is restarted after a fault."""

    def __init__(self, cluster: Cluster, plan: Plan, report_day: Callable[[int, Day], None]) -> None:
        self._cluster, self._plan, self._report_day = cluster, plan, report_day
        self._histories = {
            format_bank_id(index): BankHistory(plan.data, index, plan.day_count)
            for index in range(plan.data.bank_count)
        }
        self._run_path = cluster.directory / "daily.toml"
        self._run_path.write_text(tomli_w.dumps(plan.training_table))

    async def run(self) -> Outcome:
        """Play all days under faults. Then train cold without faults, and audit the running service."""
        cluster, plan, banks = self._cluster, self._plan, list(self._histories)
        self._write_tables(0)
        await cluster.add_banks(banks[plan.change_count :])
        self._service = api.Service(cluster.operator_bundle, TIMEOUT_SECONDS)
        self._report_day(0, first_day := await self._finish_run(await self._wait_for_run(0)))
        days, schedule = [first_day], None
        step_count = 2 * plan.change_count
        changes = {1 + step * plan.day_count // step_count: step for step in range(step_count)}
        async with asyncio.TaskGroup() as group:
            faults = group.create_task(cluster.inject_faults(random.Random(plan.data.seed)))
            for day in range(1, plan.day_count + 1):
                await asyncio.to_thread(self._write_tables, day)
                if (step := changes.get(day)) is not None:
                    await (
                        cluster.remove_bank(banks[-1 - step // 2])
                        if step % 2
                        else cluster.add_banks([banks[step // 2]])
                    )
                if not plan.day_seconds:
                    await self._submit_run(parent="current")
                elif schedule is None:
                    schedule = await self._submit_run(parent="current", every=f"{plan.day_seconds}s")
                run = await self._wait_for_run(day)
                if schedule and day == plan.day_count:
                    schedule = await asyncio.to_thread(self._service.control_run, "cancel", schedule.id)
                days.append(await self._finish_run(run))
                self._report_day(day, days[-1])
            faults.cancel()
        cold = await self._finish_run(await self._submit_run(name=COLD_NAME))
        audit = await cluster.run_command("audit", ".")
        missed_count = sum(day.run.status != "finished" for day in days) + (
            schedule.skipped_count if schedule else 0
        )
        return Outcome(
            days, cold, missed_count, cluster.fault_counts, audit.returncode, audit.stdout + audit.stderr
        )

    def _write_tables(self, day: int) -> None:
        for bank, history in self._histories.items():
            history.write_tables(self._cluster.directory / "data" / bank, day)

    async def _submit_run(self, **options):
        return await asyncio.to_thread(partial(self._service.submit_run, self._run_path, **options))

    async def _wait_for_run(self, index: int) -> RunEntry:
        return (await _wait_until(lambda: self._service.list_runs().runs[index:]))[0]

    async def _finish_run(self, run: RunEntry) -> Day:
        """Wait for the end of `run`, and until every bank has the current version. Then score with that."""
        await _wait_until(lambda: self._service.show_run(run.id)[0].status.has_ended)
        run, _ = await asyncio.to_thread(self._service.show_run, run.id)
        series = await asyncio.to_thread(self._service.get_model, run.name)
        current_run = series.get_version(series.current_number).run_id
        exports = {bank: self._cluster.get_export(bank, run.name) for bank in self._cluster.banks}
        await _wait_until(lambda: {*map(_read_exported_run, exports.values())} == {current_run})
        precision = await asyncio.to_thread(self._compute_average_precision, exports)
        return Day(run, len(exports), current_run == run.id, precision)

    def _compute_average_precision(self, exports: dict[str, Path]) -> float:
        qualities = {}
        for bank, path in exports.items():
            table = self._histories[bank].test_table
            labels = table[DAILY_SCHEMA.label].to_numpy().astype(bool)
            qualities[bank] = compute_bank_quality(labels, api.load_scorer(path).score_rows(table).scores)
        return summarize_quality(qualities).mean_average_precision


def _read_exported_run(directory: Path) -> str | None:
    path = directory / "model.safetensors"
    return read_tensor_file(path).metadata["run_id"] if path.exists() else None


async def _wait_until(get_result: Callable):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := await asyncio.to_thread(get_result)):
        if time.monotonic() > deadline:
            raise TimeoutError(f"a run or an export took more than {TIMEOUT_SECONDS:g} s")
        await asyncio.sleep(0.5)
    return result


def play_month(directory: Path, plan: Plan, report_day: Callable[[int, Day], None]) -> Outcome:
    """Run `plan` in the empty `directory`, and leave no process."""
    with Cluster(directory, plan.training_table) as cluster:
        return asyncio.run(Month(cluster, plan, report_day).run())
