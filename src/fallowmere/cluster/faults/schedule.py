"""The format of a fault schedule, which docs/faults.md describes."""

from pathlib import Path
from typing import Annotated, Literal, get_args

import msgspec
from msgspec import Meta, Struct

from fallowmere.errors import InputError
from fallowmere.protocol.settings import PositiveInt, PositiveSeconds

LeaderPhaseName = Literal["open", "collect", "seal", "merge", "store", "commit", "publish"]
BankPhaseName = Literal["download", "compute", "upload", "transfer", "uploaded"]
PhaseName = Literal["launch"] | LeaderPhaseName | BankPhaseName
Selector = str | tuple[str, ...]
Probability = Annotated[float, Meta(gt=0, le=1)]
NonNegativeFloat = Annotated[float, Meta(ge=0, le=1e7)]

BANK_PHASES: tuple[BankPhaseName, ...] = get_args(BankPhaseName)


class Fault(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, tag_field="action"):
    """When a fault begins, which nodes it affects, and when it ends.

    Attributes:
        target: Names, glob patterns or groups of nodes. All of them are affected at the same moment.
        count: Affects only this many of `target`, drawn with the schedule's seed.
        round: It begins the first time that `phase` is reached in this round or a later one.
        phase: The node that reaches it waits until the fault has begun. In a bank's phase, a `target`
            with banks affects only the bank that reached it.
        probability: Repeats the fault with this probability whenever `phase` is reached.
        last_round: It does not begin after this round.
        wait_for_replicas: The leader does not open the round in which it is due until all replicas serve.
        delay_seconds: It begins this much later, and no node waits for it.
        duration_seconds: It ends after this time.
        duration_rounds: It ends after this many commits, if that is earlier.
    """

    target: Selector
    count: PositiveInt | None = None
    round: PositiveInt = 1
    phase: PhaseName = "open"
    probability: Probability | None = None
    last_round: PositiveInt | None = None
    wait_for_replicas: bool = False
    delay_seconds: NonNegativeFloat = 0.0
    duration_seconds: PositiveSeconds | None = None
    duration_rounds: PositiveInt | None = None

    @property
    def action(self) -> str:
        """The value of the `action` key."""
        return str(self.__struct_config__.tag)

    def covers_round(self, round_number: int) -> bool:
        """Return whether the fault may begin in `round_number`."""
        return self.round <= round_number <= (self.last_round or round_number)


class Kill(Fault, frozen=True, kw_only=True, tag="kill"):
    """SIGKILL. The node starts again when the fault ends, which without a duration is at once."""


class Restart(Kill, frozen=True, kw_only=True, tag="restart"):
    """As `Kill`, with SIGTERM."""


class Reboot(Kill, frozen=True, kw_only=True, tag="reboot"):
    """As `Kill`, and a coordinator loses its witness, which does not outlast a reboot of its machine."""


class Dropout(Kill, frozen=True, kw_only=True, tag="dropout"):
    """As `Kill`, with defaults for banks that fail during an upload and return with it still pending."""

    target: Selector = "banks"
    phase: PhaseName = "transfer"
    probability: Probability | None = 0.3
    duration_rounds: PositiveInt | None = 1


class Wipe(Kill, frozen=True, kw_only=True, tag="wipe"):
    """As `Kill`, and the node starts again with an empty disk."""


class RollBack(Kill, frozen=True, kw_only=True, tag="roll_back"):
    """As `Kill`, and the node starts again with its disk of round `to_round`, when `target` is resolved."""

    to_round: PositiveInt

    def __post_init__(self) -> None:
        if self.to_round >= self.round:
            raise ValueError(f"to_round ({self.to_round}) must be less than round ({self.round})")
        if self.probability is not None or self.phase in BANK_PHASES:
            raise ValueError("roll_back takes neither a probability nor a bank's phase")


class Pause(Fault, frozen=True, kw_only=True, tag="pause"):
    """SIGSTOP, then SIGCONT."""


class Partition(Fault, frozen=True, kw_only=True, tag="partition"):
    """Blocks the links between `target` and the other nodes of `peers`. `direction` is the target's."""

    peers: Selector = "all"
    direction: Literal["both", "outbound", "inbound"] = "both"


class Slow(Fault, frozen=True, kw_only=True, tag="slow"):
    """Delays and limits each connection between `target` and the other nodes of `peers`.

    `total_megabits_per_second` limits all those connections of a target together, in each direction.
    """

    peers: Selector = "all"
    round_trip_seconds: NonNegativeFloat = 0.0
    megabits_per_second: Annotated[float, Meta(gt=0)] | None = None
    total_megabits_per_second: Annotated[float, Meta(gt=0)] | None = None


class Throttle(Fault, frozen=True, kw_only=True, tag="throttle"):
    """Pauses the node many times a second, so that it runs for only `cpu_share` of the time."""

    cpu_share: Annotated[float, Meta(ge=0.01, lt=1)] = 0.1


class Duplicate(Fault, frozen=True, kw_only=True, tag="duplicate"):
    """A bank sends an upload again after it was answered."""

    target: Selector = "banks"
    phase: Literal["uploaded"] = "uploaded"


AnyFault = (
    Kill | Restart | Reboot | Dropout | Wipe | RollBack | Pause | Partition | Slow | Throttle | Duplicate
)


class FaultSchedule(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The faults of a run.

    Attributes:
        groups: Names for sets of nodes that fail together, such as the banks and aggregators of a region.
    """

    format_version: Literal[1] = 1
    seed: int = 0
    groups: dict[str, tuple[str, ...]] = {}
    faults: tuple[AnyFault, ...]


def load_schedule(path: Path) -> FaultSchedule:
    """Read the JSON file `path`."""
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=FaultSchedule)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read the fault schedule {path}: {error} (see docs/faults.md)") from error
