"""The series of models that the runs with one name have produced, and which of them is current."""

from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from fallowmere.errors import InputError
from fallowmere.runs.spec import Digest, RunId, RunName


class Comparison(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The paired loss of a version minus that of the version `baseline`, with its confidence interval."""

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
        commit_digest: That of the commit record which holds the model.
        parent: The number of the version that its run began from.
        time: The Unix time of that commit, for display only.
        release: The version of the program that committed it.
        comparison: With the version that was current during its evaluation, if there was one.
    """

    run_id: RunId
    commit_digest: Digest
    parent: int | None = None
    time: float
    release: str
    comparison: Comparison | None = None


class ModelSeries(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The `versions` of the model `name`, which are numbered from 1.

    Attributes:
        promotions: The numbers that have been current and were not rolled back, oldest first.
    """

    format_version: Literal[1] = 1
    name: RunName
    versions: tuple[ModelVersion, ...] = ()
    promotions: tuple[int, ...] = ()

    @property
    def current_number(self) -> int | None:
        """The number of the version with which the banks score."""
        return self.promotions[-1] if self.promotions else None

    def get_version(self, number: int) -> ModelVersion:
        """Return the version `number`, or raise `InputError`."""
        if not 1 <= number <= len(self.versions):
            raise InputError(f"model {self.name!r} has no version {number}; it has {len(self.versions)}")
        return self.versions[number - 1]

    def add_version(self, version: ModelVersion) -> "ModelSeries":
        """Append `version` unless its commit is there already.

        It becomes current if it is the first, or if it was compared with the current version and was not
        found worse. A comparison with a version that has since been replaced or rolled back does not count.
        """
        if any(entry.commit_digest == version.commit_digest for entry in self.versions):
            return self
        series, comparison = replace(self, versions=(*self.versions, version)), version.comparison
        is_accepted = self.current_number is None or (
            comparison is not None
            and comparison.baseline == self.current_number
            and comparison.lower_bound <= 0
        )
        return series.promote_version(len(series.versions)) if is_accepted else series

    def promote_version(self, number: int) -> "ModelSeries":
        """Make the version `number` current, whatever its comparison."""
        self.get_version(number)
        return self if number == self.current_number else replace(self, promotions=(*self.promotions, number))

    def roll_back_version(self, number: int) -> "ModelSeries":
        """Undo the promotion of the current version `number`. Naming it keeps a retry from undoing two."""
        if number != self.current_number:
            raise InputError(f"the current version of {self.name!r} is {self.current_number}, not {number}")
        if len(self.promotions) == 1:
            raise InputError(f"no version of {self.name!r} was current before version {number}")
        return replace(self, promotions=self.promotions[:-1])
