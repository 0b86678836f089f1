"""The options of the generator, and what each regime means."""

from dataclasses import dataclass

import msgspec

from fallowmere.errors import InputError
from fallowmere.struct_fields import convert_fields

BANK_SIZE_RATIO = 40
MIN_FRAUD_RATE, MAX_FRAUD_RATE = 0.001, 0.04


@dataclass(frozen=True, slots=True)
class Regime:
    """How much the banks disagree, and how noisy their labels are.

    Attributes:
        noise_scale: Multiplies the error rates of every source.
        conflict_share: The probability that a shared pattern marks legitimate rows at a bank, not fraud.
        has_corrupted_sources: Whether a few sources are close to useless.
        has_outcome_sources: Whether only a disputed or reviewed row has a source other than `undisputed`.
        has_irregular_errors: Whether errors have the forms of `IrregularErrors`, and half of the banks
            permute the error rates of the sources, so that no source is accurate everywhere.
        has_drift: Whether the test rows follow a changed distribution.
        has_extra_columns: Whether uninformative columns bring the number of features to 430.
        has_wrong_labels: Whether every fifth bank exports another column as its label.
    """

    noise_scale: float
    conflict_share: float = 0.0
    has_corrupted_sources: bool = False
    has_outcome_sources: bool = False
    has_irregular_errors: bool = False
    has_drift: bool = False
    has_extra_columns: bool = False
    has_wrong_labels: bool = False

    def is_misconfigured(self, bank_index: int) -> bool:
        """Return whether the training and validation labels of bank `bank_index` are another column."""
        return self.has_wrong_labels and bank_index % 5 == 2


REGIMES = {
    "typical": Regime(noise_scale=1.0),
    "conflicting": Regime(noise_scale=1.0, conflict_share=0.4),
    "corrupted": Regime(noise_scale=0.2, has_corrupted_sources=True),
    "clean": Regime(noise_scale=0.03),
    "disputed": Regime(noise_scale=1.0, has_outcome_sources=True),
    "irregular": Regime(noise_scale=1.0, has_irregular_errors=True),
    "drifting": Regime(noise_scale=1.0, has_drift=True),
    "wide": Regime(noise_scale=1.0, has_extra_columns=True),
    "misconfigured": Regime(noise_scale=1.0, has_wrong_labels=True),
}


class GeneratorSettings(msgspec.Struct, frozen=True, kw_only=True):
    """What to generate. Equal settings give equal data, and regimes share the features of a seed.

    Attributes:
        min_rows: The training rows of the smallest bank. The largest has `BANK_SIZE_RATIO` times as many.
        trusted_rows: The rows of each validation table.
        test_frauds: The expected number of frauds in each test table, which sets its size.
    """

    bank_count: int = 60
    seed: int = 0
    regime: str = "typical"
    min_rows: int = 5_000
    trusted_rows: int = 2_000
    test_frauds: int = 30

    def __post_init__(self) -> None:
        convert_fields(self)
        if self.regime not in REGIMES:
            raise InputError(f"regime must be one of {list(REGIMES)}, not {self.regime!r}")
        if self.seed < 0:
            raise InputError(f"seed must not be negative, got {self.seed}")
        for name in ("bank_count", "min_rows", "trusted_rows", "test_frauds"):
            if getattr(self, name) < 1:
                raise InputError(f"{name} must be at least 1, got {getattr(self, name)}")
