"""A federated algorithm: pure functions over explicit state, in the style of optax.

One round is `get_view`, then `update_client` at each bank of the cohort, then `update_server` on the
sum of the uploads. Every array is a flat float32 vector; a scalar is a vector of size 1. No function
modifies its arguments, which may be read-only.
"""

from typing import Protocol

import numpy as np

from fallowmere.bilevel.problem import Arrays, BilevelProblem

STATISTICS = "statistics"  # The upload segment that is sent without quantization. Entries are of order 1.


class Algorithm(Protocol):
    """The server knows neither the list of banks nor any single upload."""

    def initialize(self, parameters: Arrays) -> Arrays:
        """Return the server state for initial `parameters`, which hold all six blocks."""

    def get_view(self, state: Arrays) -> Arrays:
        """Return what a bank downloads for the next round."""

    def get_upload_sizes(self, state: Arrays) -> dict[str, int]:
        """Return the name and size of each segment of the next round's uploads."""

    def update_client(
        self, view: Arrays, private_state: Arrays, problem: BilevelProblem, rng: np.random.Generator
    ) -> tuple[Arrays, Arrays]:
        """Return a bank's upload, and the private state that it adopts if the upload is committed.

        `private_state` is empty until the bank's first contribution has been committed.
        """

    def update_server(
        self, state: Arrays, sums: Arrays, contributor_count: int
    ) -> tuple[Arrays, dict[str, float]]:
        """Return the next server state and the round's metrics, given the sum of the uploads."""

    def get_model(self, state: Arrays) -> Arrays:
        """Return the shared model: the SCORED_BLOCKS and whatever else `personalize` reads."""

    def personalize(
        self, model: Arrays, private_state: Arrays, problem: BilevelProblem, rng: np.random.Generator
    ) -> Arrays:
        """Return one bank's SCORED_BLOCKS, and optionally POSITIVE_RATIO, for `BilevelProblem.calibrate`.

        A private head is refitted here, because the encoder has changed since the bank's last round.
        """
