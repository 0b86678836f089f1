"""The cohort size and the bits with which each method is run (journal/upload-size.md)."""

import msgspec

from benchmarks.learning.runs import COHORT_SIZE
from fallowmere.training.settings import TrainingSettings


class Setup(msgspec.Struct, frozen=True):
    """A cohort size, the `small_upload_bits`, and the options that were tuned for both."""

    cohort_size: int
    bits: int
    options: dict[str, float] = {}

    def __str__(self) -> str:
        return f"{self.cohort_size}, {self.bits}"

    def scale_rounds(self, round_count: int) -> int:
        """Return the rounds that have as many uploads as `round_count` rounds of the standard cohort."""
        return round_count * COHORT_SIZE // self.cohort_size

    def apply(self, settings: TrainingSettings) -> TrainingSettings:
        """Return `settings` with these bits, and with these options where it has none of that name."""
        options = {**self.options, **settings.options}
        return msgspec.structs.replace(settings, small_upload_bits=self.bits, options=options)


STANDARD = Setup(COHORT_SIZE, TrainingSettings().small_upload_bits)
"""The product's defaults."""

_FINE_TUNING_OPTIONS = {
    "encoder_step": 0.54,
    "embedding_step": 0.1,
    "head_step": 0.29,
    "average_decay": 0.988,
    "half_weight_batches": 23.0,
    "server_step": 0.023,
    "server_embedding_step": 0.04,
    "first_decay": 0.55,
    "second_decay": 0.9921,
    "epsilon": 3.2e-05,
    "finetuning_step": 0.011,
    "finetuning_embedding_step": 0.011,
}
_SIMFBO_OPTIONS = {
    "encoder_step": 0.52,
    "embedding_step": 0.14,
    "head_step": 0.13,
    "average_decay": 0.9924,
    "weighting_step": 3.9,
    "offsets_step": 11.0,
    "auxiliary_step": 0.12,
    "auxiliary_radius": 10.0,
    "server_scale": 4.9,
    "server_embedding_scale": 4.9,
    "server_inner_scale": 0.28,
}
ECONOMICAL = {
    "default": Setup(10, 2),
    "fedbioacc": Setup(15, 1),
    "fedbio": Setup(10, 1),
    "simfbo": Setup(10, 1, _SIMFBO_OPTIONS),
    "fednest": Setup(10, 1),
    "fedadam-finetune": Setup(10, 1, _FINE_TUNING_OPTIONS),
    "trusted-only": Setup(15, 1),
    "fedadam": Setup(15, 1),
    "fedavg": Setup(10, 1),
}
"""Each method's best setup for its bytes, with a global head on the tuning seeds."""
