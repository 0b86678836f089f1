"""A bank's decision on which runs it takes part in. It needs only the spec: nothing is imported or read."""

from typing import Annotated, Self

import msgspec
from msgspec import Meta, Struct

from fallowmere.data.schema import Schema
from fallowmere.runs.spec import RunSpec

BUILTIN_MODELS = frozenset({"small", "full"})
# From a sum of two uploads, either bank can compute the other's.
DEFAULT_MIN_BANK_COUNT = 3
DEFAULT_MAX_LOCAL_STEPS = 1000
_COLUMN_ROLES = tuple(name for name in Schema.__struct_fields__ if name != "label_delay_days")


def list_columns_by_role(schema: Schema) -> dict[str, frozenset[str]]:
    """Return the columns that a run with `schema` reads, by the field of `schema` that gives their role."""
    return {
        role: frozenset(value if isinstance(value, tuple) else (value,))
        for role, value in msgspec.structs.asdict(schema).items()
        if isinstance(value, str | tuple) and role != "optional"
    }


class Exemption(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """What a bank accepts in addition to a policy. A field that has its default value allows nothing.

    Attributes:
        columns: By role. The role decides what leaves the bank: the census lists the values of a categorical
            column, so approving a column as `id` does not approve it as one.
        models: Values of `training.model`. Any but the built-in ones names code that the bank imports.
        unmasked_stages: The stages whose uploads an aggregator may read.
        min_bank_count: No key holder unmasks the bank's upload in a sum of fewer banks.
        max_local_steps: A round of a built-in model cannot be stopped, so its work is limited.
    """

    columns: dict[str, frozenset[str]] = {}
    models: frozenset[str] = frozenset()
    unmasked_stages: frozenset[str] = frozenset()
    min_bank_count: Annotated[int, Meta(ge=1)] | None = None
    max_local_steps: Annotated[int, Meta(ge=0)] = 0

    def __post_init__(self) -> None:
        if unknown_roles := sorted(self.columns.keys() - _COLUMN_ROLES):
            raise ValueError(
                f"columns has the unknown key {unknown_roles[0]!r}; its keys are {', '.join(_COLUMN_ROLES)}"
            )

    def combine(self, other: "Exemption") -> Self:
        """Return a copy that also allows whatever `other` allows."""
        no_columns = frozenset[str]()
        return type(self)(
            columns={
                role: self.columns.get(role, no_columns) | other.columns.get(role, no_columns)
                for role in self.columns | other.columns
            },
            models=self.models | other.models,
            unmasked_stages=self.unmasked_stages | other.unmasked_stages,
            min_bank_count=min(filter(None, (self.min_bank_count, other.min_bank_count)), default=None),
            max_local_steps=max(self.max_local_steps, other.max_local_steps),
        )


class ApprovalPolicy(Exemption, frozen=True, kw_only=True):
    """What a bank accepts without being asked."""

    models: frozenset[str] = BUILTIN_MODELS
    max_local_steps: Annotated[int, Meta(ge=1)] = DEFAULT_MAX_LOCAL_STEPS

    def list_objections(self, spec: RunSpec) -> list[str]:
        """Return all that `spec` needs and this policy does not allow. The run may begin if there is none."""
        objections = self.list_scoring_objections(spec.schema, spec.training.model)
        objections += [
            f"the uploads of its stage {name!r} are not masked"
            for name in list_unmasked_stages(spec)
            if name not in self.unmasked_stages
        ]
        if (bank_count := spec.rounds.cohort_size) and bank_count < (self.min_bank_count or 1):
            quorum = f" and its quorum {spec.rounds.quorum}" if spec.rounds.quorum else ""
            objections.append(
                f"its cohort_size is {bank_count}{quorum}, and min_bank_count is {self.min_bank_count}"
            )
        if (step_count := spec.training.local_step_count) > self.max_local_steps:
            objections.append(
                f"it takes {step_count} local steps, and max_local_steps is {self.max_local_steps}"
            )
        return objections

    def list_scoring_objections(self, schema: Schema, model: str) -> list[str]:
        """Return the objections to fitting a head to a finished model, which uploads nothing."""
        objections = [
            f"it reads the column {column!r} as {role}"
            for role, columns in list_columns_by_role(schema).items()
            for column in sorted(columns.difference(self.columns.get(role, ())))
        ]
        return objections + ([] if model in self.models else [f"it uses the model {model!r}"])

    def create_exemption(self, spec: RunSpec) -> Exemption:
        """Return the exemption that removes all objections to `spec`, and allows nothing else."""
        new_columns = {
            role: columns.difference(self.columns.get(role, ()))
            for role, columns in list_columns_by_role(spec.schema).items()
        }
        bank_count = spec.rounds.cohort_size
        is_small = bank_count is not None and bank_count < (self.min_bank_count or 1)
        step_count = spec.training.local_step_count
        return Exemption(
            columns={role: columns for role, columns in new_columns.items() if columns},
            models=frozenset({spec.training.model}) - self.models,
            unmasked_stages=frozenset(list_unmasked_stages(spec)) - self.unmasked_stages,
            min_bank_count=(spec.rounds.quorum or bank_count) if is_small else None,
            max_local_steps=step_count if step_count > self.max_local_steps else 0,
        )


def list_unmasked_stages(spec: RunSpec) -> list[str]:
    """Return the names of the stages of `spec` whose uploads an aggregator can read."""
    return [stage.name for stage in spec.stages if stage.aggregation != "masked"]
