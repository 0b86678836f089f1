"""A federated algorithm: pure functions over explicit state, in the style of optax.

One round is `get_view`, then `update_client` at each bank of the cohort, then `update_server` on the
sum of the uploads. Every array is a flat float32 vector; a scalar is a vector of size 1. No function
modifies its arguments, which may be read-only. `fallowmere.bilevel.segments` has the declarations.
"""

from collections.abc import Mapping
from typing import Any, Protocol, TypeAlias, runtime_checkable

import numpy as np

from fallowmere.bilevel.problem import Arrays, BilevelProblem
from fallowmere.bilevel.segments import Changes, Dense, SparseRows

STATISTICS = "statistics"  # The upload segment that is sent without quantization. Entries are of order 1.
CONVERGED = "converged"  # Optional scalar of the state. If it is not 0, a run without a round count ends.
WORK_SHARE = "work_share"  # Added to the view of a slow bank: the share of the usual work that it should do.
LOST_STATE = "lost_state"  # Added to the view of a bank that has contributed, and has lost its private state.
IS_MASKED = "is_masked"  # Added to the view of a round in which the servers see only the sum.

Segments: TypeAlias = dict[str, Any]
"""An upload or a sum: `RowValues` for each segment that is declared as `SparseRows`, otherwise a vector."""


class Algorithm(Protocol):
    """The server knows neither the list of banks nor any single upload."""

    def initialize(self, parameters: Arrays) -> Arrays:
        """Return the server state for initial `parameters`, which hold all six blocks."""

    def get_view(self, state: Arrays) -> Arrays:
        """Return what a bank downloads for the next round."""

    def get_upload_sizes(self, state: Arrays) -> Mapping[str, int | Dense | SparseRows]:
        """Declare each segment of the next round's uploads.

        A plain size declares a vector whose sparsity the codec measures. It saves bytes, but servers spend
        time on all of its values.
        """

    def update_client(
        self, view: Arrays, private_state: Arrays, problem: BilevelProblem, rng: np.random.Generator
    ) -> tuple[Segments, Arrays]:
        """Return a bank's upload, and the private state that it adopts if the upload is committed.

        `private_state` is empty until the bank's first contribution has been committed.
        """

    def update_server(
        self, state: Arrays, sums: Segments, contributor_count: int
    ) -> tuple[Changes, dict[str, float]]:
        """Return the changes of the state and the round's metrics, given the sum of the uploads.

        An array that is omitted, or is the same object as in `state`, is unchanged and is not stored again.
        """

    def get_model(self, state: Arrays) -> Arrays:
        """Return the shared model: the SCORED_BLOCKS and whatever else `personalize` reads."""

    def personalize(
        self, model: Arrays, private_state: Arrays, problem: BilevelProblem, rng: np.random.Generator
    ) -> Arrays:
        """Return one bank's SCORED_BLOCKS, and the optional scalars of `BilevelProblem.calibrate`.

        A private head is refitted here, because the encoder has changed since the bank's last round.
        """


@runtime_checkable
class DownloadDeclarations(Protocol):
    """Optional for an `Algorithm`. Without it, the training settings choose the precision of downloads."""

    def get_download_segments(self, state: Arrays) -> Mapping[str, Dense | SparseRows]:
        """Declare arrays of `get_view` and `get_model`.

        In a view, a `SparseRows` array must be the state's array of the same name.
        """


@runtime_checkable
class ViewConversion(Protocol):
    """Optional for an `Algorithm`. Without it, the model that a bank gets during a run is the view itself."""

    def get_view_model(self, view: Arrays) -> Arrays:
        """Return the arrays that `get_model` has, for the parameters of `view`."""


@runtime_checkable
class VersionOneConversions(Protocol):
    """Optional for an `Algorithm` whose arrays differ from those in blobs of format version 1."""

    def convert_state(self, arrays: Arrays) -> Arrays:
        """Return the server state that continues from the stored `arrays`."""

    def convert_private_state(self, arrays: Arrays) -> Arrays:
        """Return the private state that continues from the stored `arrays`."""

    def convert_model(self, arrays: Arrays) -> Arrays:
        """Return the result of `get_model` that scores as the stored `arrays` did."""
