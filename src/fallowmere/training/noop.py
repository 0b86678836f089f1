"""An algorithm that does no learning, for measuring transport and aggregation."""

import numpy as np

from fallowmere.bilevel.problem import AUXILIARY, SCORED_BLOCKS, Arrays, BilevelProblem
from fallowmere.bilevel.segments import Dense
from fallowmere.codec.quantizer import compute_norm

_BLOCKS = (*SCORED_BLOCKS, AUXILIARY)


class NoopAlgorithm:
    """Banks upload the three sequences as they received them, and the server averages them."""

    def initialize(self, parameters: Arrays) -> Arrays:
        """Fill the three sequences with random values, since the codec would leave out zeros."""
        rng = np.random.default_rng(0)
        return {name: 1e-3 * rng.standard_normal(parameters[name].size, np.float32) for name in _BLOCKS}

    def get_view(self, state: Arrays) -> Arrays:
        """Return the whole state."""
        return state

    def get_upload_sizes(self, state: Arrays) -> dict[str, Dense]:
        """Declare each block as dense, with room for the quantization noise in its norm."""
        return {
            name: Dense(block.size, norm_limit=2 * compute_norm(block) or 1.0)
            for name, block in state.items()
        }

    def update_client(
        self, view: Arrays, private_state: Arrays, problem: BilevelProblem, rng: np.random.Generator
    ) -> tuple[Arrays, Arrays]:
        """Return the view's blocks unchanged."""
        return {name: view[name] for name in _BLOCKS}, private_state

    def update_server(
        self, state: Arrays, sums: Arrays, contributor_count: int
    ) -> tuple[Arrays, dict[str, float]]:
        """Return the mean, negated so that every array changes, and clipped to bound the noise."""
        return {name: (total / -contributor_count).clip(-1, 1) for name, total in sums.items()}, {}

    def get_model(self, state: Arrays) -> Arrays:
        """Return the scored blocks."""
        return {name: state[name] for name in SCORED_BLOCKS}

    def personalize(
        self, model: Arrays, private_state: Arrays, problem: BilevelProblem, rng: np.random.Generator
    ) -> Arrays:
        """Return the shared model."""
        return model
