"""A bank's decision on which runs it takes part in. It needs only the spec: nothing is imported or read."""

from typing import Self

import msgspec
from msgspec import Struct

from fallowmere.data.schema import Schema
from fallowmere.runs.spec import RunSpec

BUILTIN_MODELS = frozenset({"small", "full"})


def list_column_roles(schema: Schema) -> frozenset[tuple[str, str]]:
    """Return each column that a run with `schema` reads, with the field of `schema` that names it."""
    return frozenset(
        (column, role)
        for role, value in msgspec.structs.asdict(schema).items()
        for column in (value if isinstance(value, tuple) else (value,))
        if isinstance(column, str)
    )


class ApprovalPolicy(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What a bank accepts without being asked.

    Attributes:
        column_roles: Pairs of a column and its role. The role decides what leaves the bank: the census lists
            the values of a categorical column, so approving a column as `id` does not approve it as one.
        models: Values of `training.model`. Any but the built-in ones names code that the bank imports.
        unmasked_stages: The stages whose uploads an aggregator may read.
    """

    column_roles: frozenset[tuple[str, str]] = frozenset()
    models: frozenset[str] = BUILTIN_MODELS
    unmasked_stages: frozenset[str] = frozenset()

    def list_objections(self, spec: RunSpec) -> list[str]:
        """Return all that `spec` needs and this policy does not allow. The run may begin if there is none."""
        objections = [
            f"it reads the column {column!r} as {role}"
            for column, role in sorted(list_column_roles(spec.schema) - self.column_roles)
        ]
        if spec.training.model not in self.models:
            objections.append(f"it uses the model {spec.training.model!r}")
        unmasked_stages = sorted(_list_unmasked_stages(spec) - self.unmasked_stages)
        return objections + [f"the uploads of its stage {name!r} are not masked" for name in unmasked_stages]

    def approve_spec(self, spec: RunSpec) -> Self:
        """Return the policy that also allows what `spec` needs, and nothing else."""
        return msgspec.structs.replace(
            self,
            column_roles=self.column_roles | list_column_roles(spec.schema),
            models=self.models | {spec.training.model},
            unmasked_stages=self.unmasked_stages | _list_unmasked_stages(spec),
        )


def _list_unmasked_stages(spec: RunSpec) -> frozenset[str]:
    return frozenset(stage.name for stage in spec.stages if stage.aggregation != "masked")
