"""SimFBO with ShroFBO's normalization (Yang, Xiao and Ji, 2023)."""

import numpy as np

from fallowmere.bilevel.arrays import (
    compute_means,
    create_zeros,
    gather_blocks,
    scatter_blocks,
    select_blocks,
)
from fallowmere.bilevel.baselines.base import (
    Baseline,
    BilevelOptions,
)
from fallowmere.bilevel.option_types import Decay, Positive, StepSize
from fallowmere.bilevel.problem import AUXILIARY, BLOCKS, EMBEDDING, HEAD, Arrays, BilevelProblem


class SimFBOOptions(BilevelOptions, frozen=True, kw_only=True):
    """Options of SimFBO.

    Attributes:
        server_scale: The server's step size for the dense encoder and the example weights, as a multiple
            of the local one.
        server_embedding_scale: The same for the embeddings.
        server_inner_scale: The same for the head and the auxiliary vector.
    """

    encoder_step: StepSize = 0.76
    embedding_step: StepSize = 0.14
    head_step: StepSize = 0.075
    average_decay: Decay = 0.93
    weighting_step: StepSize = 18.0
    offsets_step: StepSize = 4.8
    auxiliary_step: StepSize = 0.069
    auxiliary_radius: Positive = 14.0
    server_scale: Positive = 4.0
    server_embedding_scale: Positive = 18.0
    server_inner_scale: Positive = 0.49

    def get_server_scale(self, name: str) -> float:
        """Return the scale of block `name`."""
        if name in (HEAD, AUXILIARY):
            return self.server_inner_scale
        return self.server_embedding_scale if name == EMBEDDING else self.server_scale


class SimFBO(Baseline[SimFBOOptions]):
    """Local SGD on the three sequences, with separate local and server step sizes.

    bank i:  z -= step * D_i(z), K_i times;   q_i = (sum of those directions) / K_i
    server:  z -= server_scale * step * K * mean(q_i);   v = project(v)

    Dividing by K_i is ShroFBO's normalization: a bank that takes more steps does not weigh more. K is
    the server's `local_steps`. With private heads, the bank keeps y and v and projects v itself.
    """

    def update_client(
        self, view: Arrays, private_state: Arrays, problem: BilevelProblem, rng: np.random.Generator
    ) -> tuple[Arrays, Arrays]:
        """Take `local_steps` steps and upload the mean direction of the shared blocks."""
        start = self.prepare_point(view, private_state, problem, rng)
        sample = problem.draw_sample(rng, self.local_steps)
        point = gather_blocks(sample.support, start)
        totals = create_zeros(select_blocks(point, self.shared_blocks))
        for batch_index in range(self.local_steps):
            directions = sample.compute_directions(point, batch_index)
            self.take_step(point, directions, BLOCKS)
            for name, total in totals.items():
                total += directions[name]
        upload = {
            name: sample.support.expand(name, mean, start[name].size)
            for name, mean in compute_means(totals, self.local_steps).items()
        }
        point = self.options.project_auxiliary(point)
        return upload, scatter_blocks(sample.support, point, start, self.private_blocks)

    def update_server(
        self, state: Arrays, sums: Arrays, contributor_count: int
    ) -> tuple[Arrays, dict[str, float]]:
        """Step along the mean of the normalized directions."""
        point = {name: state[name].copy() for name in self.shared_blocks}
        means = compute_means(sums, contributor_count)
        for name in self.shared_blocks:
            self.take_step(point, means, (name,), self.options.get_server_scale(name) * self.local_steps)
        return self.finish_round(state, self.options.project_auxiliary(state | point)), {}
