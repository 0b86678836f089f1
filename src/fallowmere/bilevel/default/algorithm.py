"""The default algorithm behind the `Algorithm` protocol."""

from collections.abc import Sequence

import numpy as np

from fallowmere.bilevel.arrays import get_group, name_group, select_blocks
from fallowmere.bilevel.default.client import Client
from fallowmere.bilevel.default.monitor import SEGMENT_SIZES, estimate_positive_ratio
from fallowmere.bilevel.default.options import FallowmereOptions
from fallowmere.bilevel.default.server import Server, compute_average
from fallowmere.bilevel.default.state import (
    CURVATURE,
    DIRECTION,
    FIRST_VALID_ROUND,
    MEAN_IMPORTANCE,
    ROUND,
    STEP_SCALE,
    UNCORRECTED_ROUNDS,
)
from fallowmere.bilevel.problem import (
    BLOCKS,
    EMBEDDING,
    HEAD,
    OFFSETS,
    POSITIVE_RATIO,
    SCORED_BLOCKS,
    Arrays,
    BilevelProblem,
    HeadMode,
)


class Fallowmere:
    """Implements `fallowmere.bilevel.algorithm.Algorithm`.

    With private heads, the server's HEAD is a fixed prior. A bank keeps its difference from that prior, and
    uploads nothing for the head or the auxiliary vector.
    """

    def __init__(
        self,
        head: HeadMode,
        local_steps: int,
        options: FallowmereOptions,
        encoder_shapes: Sequence[tuple[int, int]] = (),
    ) -> None:
        """Without `encoder_shapes`, the server treats the encoder as one vector."""
        self._client = Client(head, local_steps, options)
        self._server = Server(head, local_steps, options, encoder_shapes)

    def initialize(self, parameters: Arrays) -> Arrays:
        """Return the server state for initial `parameters`."""
        return self._server.initialize(parameters)

    def get_view(self, state: Arrays) -> Arrays:
        """Return the point, the consortium's direction and what determines the local step sizes."""
        scalars = (ROUND, FIRST_VALID_ROUND, UNCORRECTED_ROUNDS, STEP_SCALE, CURVATURE, MEAN_IMPORTANCE)
        return select_blocks(state, (*BLOCKS, *scalars)) | name_group(DIRECTION, get_group(DIRECTION, state))

    def get_upload_sizes(self, state: Arrays) -> dict[str, int]:
        """Return the sizes of the shared blocks and of the statistics."""
        sizes = {name: state[name].size for name in (*get_group(DIRECTION, state), EMBEDDING)}
        return sizes | SEGMENT_SIZES

    def update_client(
        self, view: Arrays, private_state: Arrays, problem: BilevelProblem, rng: np.random.Generator
    ) -> tuple[Arrays, Arrays]:
        """Take the local steps; see `fallowmere.bilevel.default.client`."""
        return self._client.update(view, private_state, problem, rng)

    def update_server(
        self, state: Arrays, sums: Arrays, contributor_count: int
    ) -> tuple[Arrays, dict[str, float]]:
        """Take the server's step; see `fallowmere.bilevel.default.server`."""
        return self._server.update(state, sums, contributor_count)

    def get_model(self, state: Arrays) -> Arrays:
        """Return the moving average of the scored blocks and of the weight model, and POSITIVE_RATIO."""
        return {
            **compute_average(state),
            **select_blocks(state, (OFFSETS, ROUND, FIRST_VALID_ROUND, CURVATURE)),
            POSITIVE_RATIO: estimate_positive_ratio(state),
        }

    def personalize(
        self, model: Arrays, private_state: Arrays, problem: BilevelProblem, rng: np.random.Generator
    ) -> Arrays:
        """Return the scored blocks and POSITIVE_RATIO. A private head is fitted to the encoder."""
        parameters = select_blocks(model, (*SCORED_BLOCKS, POSITIVE_RATIO))
        if self._client.head == "local":
            parameters[HEAD] = self._client.fit_head(model, private_state, problem, rng)
        return parameters
