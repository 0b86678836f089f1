"""A server with sparse tables and no banks' data, for tests of deltas and views."""

import numpy as np

from fallowmere.bilevel.algorithm import CONVERGED
from fallowmere.bilevel.segments import Dense, RowValues, SparseRows
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.payload import encode_payload

ROW_COUNT, WIDTH, UPLOAD_CAPACITY, VIEW_CAPACITY = 100_000, 3, 200, 100
SLOW_PERIOD, CONVERGED_STEP = 7, 5


class SparseAlgorithm:
    """Adds the sums to `table` and `dense`. `slow` changes in every `SLOW_PERIOD`-th step."""

    def initialize(self, parameters):
        zeros = {"table": ROW_COUNT * WIDTH, "dense": 2000, "slow": 3000, "step": 1, CONVERGED: 1}
        state = {name: np.zeros(size, np.float32) for name, size in zeros.items()}
        return state | {"visit_counts": np.ones(ROW_COUNT, np.float32)}

    def get_view(self, state):
        return {name: state[name] for name in ("table", "dense", "slow", "step")}

    get_model = get_view

    def get_upload_sizes(self, state):
        return {
            "table": SparseRows(ROW_COUNT, WIDTH, UPLOAD_CAPACITY, norm_limit=64),
            "dense": Dense(2000, 4),
        }

    def get_download_segments(self, state):
        return {"table": SparseRows(ROW_COUNT, WIDTH, VIEW_CAPACITY), "slow": Dense(3000, 16)}

    def update_server(self, state, sums, contributor_count):
        indices, step = sums["table"].indices, state["step"] + 1
        return {
            "table": RowValues(indices, state["table"].reshape(-1, WIDTH)[indices] + sums["table"].values),
            "visit_counts": RowValues(indices, state["visit_counts"][indices, None] + 1),
            "dense": state["dense"] + sums["dense"],
            "slow": state["slow"] if step[0] % SLOW_PERIOD else state["slow"] + 1,
            "step": step,
            CONVERGED: (step >= CONVERGED_STEP).astype(np.float32),
        }, {}


def create_sum(simulator, row_count=UPLOAD_CAPACITY):
    """Return the sum of two random uploads for the next round. Low indices recur."""
    rng, total = np.random.default_rng(simulator.round), IntegerSum(simulator.result.layout)
    for seed in range(2):
        indices = np.unique((ROW_COUNT * rng.random(row_count) ** 3).astype(np.intp))
        rows = RowValues(indices, rng.standard_normal((len(indices), WIDTH), np.float32))
        upload = {"table": rows, "dense": rng.standard_normal(2000, np.float32)}
        total.add_payload(encode_payload(total.layout, upload, seed))
    return total


def commit_rounds(simulator, round_count, row_count=UPLOAD_CAPACITY):
    """Yield the result of each of `round_count` rounds, once it is committed."""
    for _ in range(round_count):
        simulator.commit_sum(create_sum(simulator, row_count))
        yield simulator.result
