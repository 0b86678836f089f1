"""The series of models that the runs with one name have produced, and which of them is current."""

from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from fallowmere.errors import InputError
from fallowmere.runs.spec import Digest, RunId, RunName

# More than a year of daily runs. The model of an earlier version stays in the log, and can be exported.
MAX_VERSION_COUNT = 400
MAX_ROLLBACK_DEPTH = 100


class Comparison(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The paired loss of a run's model minus that of the version `baseline`, with its 95% interval."""

    baseline: int
    loss_difference: float
    lower_bound: float
    upper_bound: float

    def __post_init__(self) -> None:
        if not self.lower_bound <= self.loss_difference <= self.upper_bound:
            raise ValueError(
                f"loss_difference {self.loss_difference} is not in [{self.lower_bound}, {self.upper_bound}]"
            )


class ModelVersion(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One committed model.

    Attributes:
        number: From 1, in the order in which the versions of a name were committed.
        stream: With `round`, names the commit record which holds the blob `model_digest`.
        commit_digest: That of the run's state in that record.
        parent: The number of the version that its run began from.
        time: The Unix time of that commit, for display only.
        release: The version of the program that committed it.
        comparison: With the version that was current when its run began, if there was one.
        decision: Why it did or did not become current when its run finished.
    """

    number: int
    run_id: RunId
    stream: str
    round: int
    spec_digest: Digest
    model_digest: Digest
    commit_digest: Digest
    parent: int | None = None
    time: float
    release: str
    comparison: Comparison | None = None
    decision: str = ""


class UnconfirmedChange(Struct, frozen=True, forbid_unknown_fields=True):
    """A promotion or rollback that named no version, and made `number` current at the Unix time `time`.

    Attributes:
        run_sequence: The highest `RunEntry.sequence` at that time.
    """

    is_rollback: bool
    number: int
    time: float
    run_sequence: int


class ModelSeries(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The `versions` of the model `name`, oldest first.

    Attributes:
        promotions: The numbers that have been current and were not rolled back, oldest first.
        rolled_back: The number that the latest change of `promotions` has rolled back, if it was a rollback.
        unconfirmed_change: The operator's latest change, while its answer may have been lost.
    """

    format_version: Literal[1] = 1
    name: RunName
    versions: tuple[ModelVersion, ...] = ()
    promotions: tuple[int, ...] = ()
    rolled_back: int | None = None
    unconfirmed_change: UnconfirmedChange | None = None

    @property
    def current_number(self) -> int | None:
        """The number of the version with which the banks score."""
        return self.promotions[-1] if self.promotions else None

    @property
    def next_number(self) -> int:
        """The number that the next version gets."""
        return self.versions[-1].number + 1 if self.versions else 1

    def get_version(self, number: int) -> ModelVersion:
        """Return the version `number`, or raise `InputError`."""
        for version in self.versions:
            if version.number == number:
                return version
        raise InputError(f"model {self.name!r} has no version {number}; its latest is {self.next_number - 1}")

    def add_version(self, version: ModelVersion) -> "ModelSeries":
        """Append `version`, and drop the oldest versions beyond the limit that no rollback can reach."""
        excess_count = max(len(self.versions) + 1 - MAX_VERSION_COUNT, 0)
        dropped = [entry for entry in self.versions if entry.number not in self.promotions][:excess_count]
        return replace(self, versions=(*(entry for entry in self.versions if entry not in dropped), version))

    def promote_version(self, number: int) -> "ModelSeries":
        """Make the version `number` current, whatever its comparison."""
        self.get_version(number)
        if number == self.current_number:
            return self
        return replace(self, promotions=(*self.promotions[-MAX_ROLLBACK_DEPTH:], number), rolled_back=None)

    def roll_back_version(self, number: int) -> "ModelSeries":
        """Undo the promotion of the current version `number`. Naming it keeps a retry from undoing two."""
        if number == self.rolled_back:
            return self
        if number != self.current_number:
            raise InputError(f"the current version of {self.name!r} is {self.current_number}, not {number}")
        if len(self.promotions) == 1:
            raise InputError(f"no version of {self.name!r} was current before version {number}")
        return replace(self, promotions=self.promotions[:-1], rolled_back=number)
