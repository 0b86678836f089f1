"""Merges of several runs overlap, each in whichever thread of a pool is free."""

import subprocess
import sys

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
