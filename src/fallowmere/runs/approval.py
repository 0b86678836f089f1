"""A bank's decision on which runs it takes part in. It needs only the spec: nothing is imported or read."""

import msgspec
from msgspec import Struct

from fallowmere.data.schema import Schema
from fallowmere.runs.spec import RunSpec

BUILTIN_MODELS = frozenset({"small", "full"})


def list_columns_by_role(schema: Schema) -> dict[str, frozenset[str]]:
    """Return the columns that a run with `schema` reads, by the field of `schema` that names them."""
    return {
        role: frozenset(value if isinstance(value, tuple) else (value,))
        for role, value in msgspec.structs.asdict(schema).items()
        if isinstance(value, str | tuple)
    }


class ApprovalPolicy(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What a bank accepts without being asked.

    Attributes:
        columns: By role. The role decides what leaves the bank: the census lists the values of a categorical
            column, so approving a column as `id` does not approve it as one.
        models: Values of `training.model`. Any but the built-in ones names code that the bank imports.
        unmasked_stages: The stages whose uploads an aggregator may read.
    """

    columns: dict[str, frozenset[str]] = {}
    models: frozenset[str] = BUILTIN_MODELS
    unmasked_stages: frozenset[str] = frozenset()

    def list_objections(self, spec: RunSpec) -> list[str]:
        """Return all that `spec` needs and this policy does not allow. The run may begin if there is none."""
        objections = [
            f"it reads the column {column!r} as {role}"
            for role, columns in list_columns_by_role(spec.schema).items()
            for column in sorted(columns.difference(self.columns.get(role, ())))
        ]
        if spec.training.model not in self.models:
            objections.append(f"it uses the model {spec.training.model!r}")
        unmasked_stages = [
            stage.name
            for stage in spec.stages
            if stage.aggregation != "masked" and stage.name not in self.unmasked_stages
        ]
        return objections + [f"the uploads of its stage {name!r} are not masked" for name in unmasked_stages]
