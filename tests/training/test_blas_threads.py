"""The merges of concurrent runs all have one BLAS thread."""

from threadpoolctl import threadpool_info, threadpool_limits

from fallowmere.data.schema import Schema
from fallowmere.training.job import create_learner
from fallowmere.training.settings import TrainingSettings

SCHEMA = Schema(numeric=("x",), categorical=(), label="y", source="source", segment="segment")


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
