"""Fixes the stages of a run that is about to begin."""

from msgspec.structs import replace

from fallowmere.runs.spec import RunSpec, StageSpec
from fallowmere.training.aggregations import choose_aggregations


def resolve_stages(spec: RunSpec) -> RunSpec:
    """Return `spec` with every stage masked that can be. This imports a custom model."""
    aggregations = choose_aggregations(spec.training, spec.schema)
    return replace(spec, stages=tuple(StageSpec(name, kind) for name, kind in aggregations.items()))
