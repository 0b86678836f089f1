"""Merges of several runs overlap, each in whichever thread of a pool is free."""

import subprocess
import sys

from threadpoolctl import threadpool_info, threadpool_limits

from fallowmere.data.schema import Schema
from fallowmere.training.job import create_learner
from fallowmere.training.settings import TrainingSettings

SCHEMA = Schema(numeric=("x",), categorical=(), label="y", source="source", segment="segment")

# A new process, because an enclosing limit of another test would hide the changes.
PROGRAM = """
from concurrent.futures import ThreadPoolExecutor

import numpy
from threadpoolctl import ThreadpoolController

from fallowmere.training.blas_threads import limit_blas_threads

controller = ThreadpoolController().select(user_api="blas")
controller.limit(limits=4)
with controller.limit():
    pass
threads, blocks = [ThreadPoolExecutor(1) for _ in range(3)], {}
for index in (1, 0, 0, 1, 0, 0, 2, 1, 2, 1, 0, 0):
    if index in blocks:
        threads[index].submit(blocks.pop(index).__exit__, None, None, None).result()
    else:
        blocks[index] = limit_blas_threads(ThreadpoolController())
        threads[index].submit(blocks[index].__enter__).result()
    assert {library["num_threads"] for library in controller.info()} == {1 if blocks else 4}, blocks
"""


def test_limit_holds_in_every_block_whichever_threads_begin_and_end_them():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True)


def list_thread_counts():
    return {pool["num_threads"] for pool in threadpool_info() if pool["user_api"] == "blas"}


def test_limit_lasts_until_the_last_of_two_overlapping_blocks_ends():
    first, second = (create_learner(TrainingSettings(), SCHEMA).limit_threads() for _ in range(2))
    with threadpool_limits(2, "blas"):
        first.__enter__()
        with second:
            first.__exit__(None, None, None)
            assert list_thread_counts() == {1}
        assert list_thread_counts() == {2}
