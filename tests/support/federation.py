"""Rounds of an `Algorithm` on in-memory problems, with exact sums and no codec."""

import numpy as np

from fallowmere.bilevel.segments import RowValues, apply_changes


def freeze(arrays):
    """Return read-only copies, so that a function that modifies its arguments raises."""
    copies = {name: vector.copy() for name, vector in arrays.items()}
    for vector in copies.values():
        vector.flags.writeable = False
    return copies


def add_segments(segments):
    """Return the sum of vectors, or of `RowValues`."""
    if not isinstance(segments[0], RowValues):
        return sum(segments)
    indices, inverse = np.unique(np.concatenate([rows.indices for rows in segments]), return_inverse=True)
    values = np.zeros((len(indices), segments[0].width), np.float32)
    np.add.at(values, inverse, np.vstack([rows.values for rows in segments]))
    return RowValues(indices, values)


class Federation:
    """A server state, and one problem and private state for each bank."""

    def __init__(self, algorithm, problems, parameters, seed=0):
        self.algorithm = algorithm
        self.problems = problems
        self.state = freeze(algorithm.initialize(freeze(parameters)))
        self.private_states = [{} for _ in problems]
        self.rng = np.random.default_rng(seed)

    def run_round(self, cohort=None):
        """Commit one round of the banks with the indices `cohort`, by default all. Return their uploads."""
        view, uploads = self.algorithm.get_view(self.state), []
        for index in range(len(self.problems)) if cohort is None else cohort:
            upload, private_state = self.algorithm.update_client(
                view, self.private_states[index], self.problems[index], self.rng
            )
            self.private_states[index] = freeze(private_state)
            uploads.append(upload)
        sums = {name: add_segments([upload[name] for upload in uploads]) for name in uploads[0]}
        sums |= freeze({name: total for name, total in sums.items() if not isinstance(total, RowValues)})
        changes, self.metrics = self.algorithm.update_server(self.state, sums, len(uploads))
        self.state = freeze(apply_changes(self.state, changes))
        return uploads

    def run_rounds(self, round_count):
        for _ in range(round_count):
            self.run_round()

    def discard_private_states(self):
        self.private_states = [{} for _ in self.problems]

    def personalize(self, index):
        """Return the parameters with which bank `index` scores."""
        model = self.algorithm.get_model(self.state)
        return self.algorithm.personalize(model, self.private_states[index], self.problems[index], self.rng)
