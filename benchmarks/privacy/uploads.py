"""Real uploads of the default algorithm, before and after the codec."""

from dataclasses import replace
from statistics import median_low

from benchmarks.learning.runs import COHORT_SIZE
from benchmarks.learning.storage import Dataset
from fallowmere.bilevel.problem import Arrays, Vector
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.kernels import compute_norm
from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.codec.payload import encode_payload
from fallowmere.codec.row_capacities import choose_encoding
from fallowmere.codec.sparse import count_required_rows, find_nonzero_rows
from fallowmere.data.schema import SCHEMA_FILE_NAME, load_schema
from fallowmere.training.job import create_learner
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

WARM_UP_ROUND_COUNT = 5


class RecordedRun:
    """A simulated run that has finished its first rounds."""

    def __init__(self, model: str, seed: int) -> None:
        dataset, settings = Dataset(seed=seed), TrainingSettings(model=model, seed=seed)
        dataset.generate()
        learner = create_learner(settings, load_schema(dataset.directory / SCHEMA_FILE_NAME))
        self.model = learner.model
        self._recorder = _UploadRecorder(learner.algorithm)
        learner = replace(learner, algorithm=self._recorder)
        self._simulator = Simulator(settings, dataset.directory, dataset.cache_directory, learner)
        for _ in range(WARM_UP_ROUND_COUNT):
            self.run_round()

    def run_round(self) -> list[Arrays]:
        """Commit a round, and return each bank's upload before compression."""
        self._recorder.uploads = []
        self._simulator.run_round(self._simulator.draw_cohort(COHORT_SIZE))
        return self._recorder.uploads


def sum_through_codec(vectors: list[Vector], bits: int) -> Vector:
    """Return the sum of `vectors` as an aggregator gets it, when each is uploaded at `bits` bits."""
    segment = Segment("vector", len(vectors[0]), bits, norm_limit=4 * max(map(compute_norm, vectors)))
    counts = [count_required_rows(segment, vector, find_nonzero_rows(segment, vector)) for vector in vectors]
    segment = choose_encoding(segment, median_low(counts), bits)
    total = IntegerSum(UploadLayout((segment,), rotation_seed=0))
    for seed, vector in enumerate(vectors):
        total.add_payload(encode_payload(total.layout, {segment.name: vector}, seed))
    return total.decode()[segment.name]


class _UploadRecorder:
    def __init__(self, algorithm) -> None:
        self.uploads: list[Arrays] = []
        self._algorithm = algorithm

    def __getattr__(self, name: str):
        return getattr(self._algorithm, name)

    def update_client(self, *arguments) -> tuple[Arrays, Arrays]:
        upload, private_state = self._algorithm.update_client(*arguments)
        self.uploads.append(upload)
        return upload, private_state
