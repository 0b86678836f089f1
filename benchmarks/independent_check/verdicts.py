"""Applies the checks to a record, and to copies with planted violations, on all cores."""

import copy
import dataclasses
import multiprocessing
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import click

from benchmarks.independent_check import violations
from benchmarks.independent_check.record import Record
from fallowmere.concurrency import count_cores

# A stall has the status of every replica, which record.json keeps.
MAX_MESSAGE_LENGTH = 400


class Task(NamedTuple):
    """A check of `record`, which must also report each of `plants`."""

    check: Callable
    plants: list[violations.Plant]
    record: Record


class _Result(NamedTuple):
    messages: list[str]
    found_count: int
    seconds: float


# Forked processes inherit these, because plants cannot be pickled.
_tasks: list[Task] = []


def report_checks(record: Record, has_trees: bool) -> bool:
    """Print each check's verdict. Return whether all pass, and all report their planted violations."""
    run_checks, deployment_checks = violations.RUN_CHECKS, violations.DEPLOYMENT_CHECKS
    if record.settings["training"]["algorithm"] == "default":
        run_checks = run_checks | violations.MASKED_RUN_CHECKS
        deployment_checks = violations.MASKED_DEPLOYMENT_CHECKS | deployment_checks
    if record.select_events("healed")[0]["following_banks"]:
        deployment_checks = deployment_checks | (
            violations.TREE_CHECKS if has_trees else violations.SERVICE_CHECKS
        )
    tasks = [Task(check, plants, record) for check, plants in deployment_checks.items()]
    for index, run in enumerate(record.runs.values()):
        tasks += [Task(check, [] if index else plants, run) for check, plants in run_checks.items()]
    return report_tasks(tasks)


def report_restore_checks(record: Record) -> bool:
    """Do the same for the record of the restored history."""
    run = next(iter(record.runs.values()))
    tasks = [Task(check, [], run) for check in violations.RUN_CHECKS | violations.MASKED_RUN_CHECKS]
    return report_tasks(tasks + [Task(*item, record) for item in violations.RESTORE_CHECKS.items()])


def report_tasks(tasks: list[Task]) -> bool:
    """Print one verdict for each check in `tasks`, and return whether all pass."""
    _tasks[:] = tasks
    with ProcessPoolExecutor(count_cores(), multiprocessing.get_context("fork")) as executor:
        pairs = list(zip(tasks, executor.map(_run_task, range(len(tasks))), strict=True))
    for check in dict.fromkeys(task.check for task in tasks):
        results = [result for task, result in pairs if task.check is check]
        messages = [message for result in results for message in result.messages]
        found_count, seconds = (sum(values) for values in zip(*(item[1:] for item in results), strict=True))
        planted_count = sum(len(task.plants) for task in tasks if task.check is check)
        verdict = f"{len(messages)} violations; {found_count} of {planted_count} planted found"
        click.echo(f"{check.__name__}: {verdict} ({seconds:.0f} CPU s)")
        for message in messages[:5]:
            click.echo(f"    {message[:MAX_MESSAGE_LENGTH]}")
    return all(result.found_count == len(task.plants) and not result.messages for task, result in pairs)


def _run_task(index: int) -> _Result:
    (check, plants, record), started_at = _tasks[index], time.process_time()
    messages, found_count = list(check(record)), 0
    for plant_violation in plants:
        changed_record = dataclasses.replace(
            record, events=copy.deepcopy(record.events), logs=copy.deepcopy(record.logs)
        )
        plant_violation(changed_record)
        found_count += any(message not in messages for message in check(changed_record))
    return _Result(messages, found_count, time.process_time() - started_at)
