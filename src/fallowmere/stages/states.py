"""The typed state of each stage. The headers of a committed state and of its view name the next round's."""

from typing import TypeAlias

import msgspec


class ConversionState(msgspec.Struct, frozen=True, tag="conversion"):
    """The next round converts a state of format version 1, and ignores its uploads."""


class EncodingState(msgspec.Struct, frozen=True, tag="encoding"):
    """The next round fixes the scaling and the vocabulary.

    Attributes:
        needs_histograms: Whether the banks upload histograms besides their census.
        token_capacity: The most tokens in one bank's census.
        is_key_optional: Whether banks may lack a category key, as in a run that began with format version 1.
            The vocabulary then stays empty unless every contributor has one.
        tied_fingerprints: The keys of the previous census, if it is repeated because none had the most banks.
    """

    needs_histograms: bool
    token_capacity: int
    is_key_optional: bool = False
    tied_fingerprints: tuple[int, ...] = ()


class TrainingState(msgspec.Struct, frozen=True, tag="training"):
    """The next round is a step of the algorithm, whose own state is in the arrays."""


StageState: TypeAlias = ConversionState | EncodingState | TrainingState
