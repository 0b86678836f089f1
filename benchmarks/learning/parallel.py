"""Runs the banks of one simulator on several cores, with the same results as on one."""

import multiprocessing
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import TypeVar

from fallowmere.stages.states import TreeState
from fallowmere.training.simulator import Simulator

T = TypeVar("T")

_worker_functions: list[Callable[[str], object]] = []


def _call_worker_function(bank_id: str) -> object:
    return _worker_functions[-1](bank_id)


def map_banks(function: Callable[[str], T], bank_ids: Sequence[str], worker_count: int) -> dict[str, T]:
    """Return `function` of each bank. Workers are forked, so they share the simulator without copying it."""
    if worker_count == 1:
        return {bank_id: function(bank_id) for bank_id in bank_ids}
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(worker_count, context, _worker_functions.append, (function,)) as executor:
        return dict(zip(bank_ids, executor.map(_call_worker_function, bank_ids), strict=True))


def run_parallel_round(simulator: Simulator, cohort: Sequence[str], worker_count: int) -> dict[str, float]:
    """Return the result of `simulator.run_round(cohort)`."""
    if isinstance(simulator.state.stage, TreeState):  # A forked worker would lose the bank's cached rows.
        return simulator.run_round(cohort)
    view = simulator.get_view()
    results = map_banks(
        lambda name: (simulator.train_bank(name, view), simulator.clients[name].row_cursor),
        cohort,
        worker_count,
    )
    for name, (_, cursor) in results.items():
        simulator.clients[name].row_cursor = cursor
    return simulator.run_round(cohort, (result for result, _ in results.values()))
