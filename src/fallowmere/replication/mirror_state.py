"""Decides which promises and writes a replica's disk accepts. Pure: a state and an event in, a state out."""

from typing import Self

from msgspec import Struct
from msgspec.structs import replace

from fallowmere.replication.errors import SupersededError
from fallowmere.replication.reports import MirrorSummary, Watermark
from fallowmere.replication.writes import StagedWrite


class MirrorState(Struct, frozen=True):
    """The durable position of a mirror. `has_staged_write` says that a write follows `watermark`."""

    promised_generation: int = 0
    watermark: Watermark = Watermark()
    has_staged_write: bool = False
    summary: MirrorSummary = MirrorSummary()

    def promise_generation(self, generation: int) -> Self:
        """Return the state that refuses the writes of every generation before `generation`."""
        if generation < self.promised_generation:
            raise SupersededError(f"generation {self.promised_generation} supersedes generation {generation}")
        return replace(self, promised_generation=generation)

    def advance_watermark(self, watermark: Watermark) -> Self:
        """Return the state at `watermark`. A later revision includes the staged write, or rules it out."""
        return replace(
            self.promise_generation(watermark.generation),
            summary=replace(self.summary, is_log_ahead=False),
            watermark=watermark,
            has_staged_write=self.has_staged_write and watermark == self.watermark,
        )

    def can_stage(self, write: StagedWrite, token: bytes | None) -> bool:
        """Return whether `write` directly follows this state, in which `TOKEN_KEY` has the value `token`."""
        return (
            write.base == self.watermark
            and write.base.generation == self.promised_generation
            and write.previous_token == token
        )

    def includes_state(self, other: Self) -> bool:
        """Return whether this state has every promise and every write of `other`."""
        own_position = (self.watermark, self.has_staged_write)
        is_current = own_position >= (other.watermark, other.has_staged_write)
        is_same_history = set(other.summary.ancestry[-1:]) <= set(self.summary.ancestry)
        return is_same_history and is_current and self.promised_generation >= other.promised_generation
