"""Refuses a new run whose histograms, which cannot shrink, exceed the budget."""

from functools import partial

from fallowmere.codec.layout import UploadLayout
from fallowmere.config import RunConfig
from fallowmere.runs.approval import BUILTIN_MODELS
from fallowmere.runs.budgets import check_histogram_size


def check_first_upload(run: RunConfig) -> None:
    """Raise `InputError` if the numeric columns of the cold start `run` make round 1 exceed the budget."""
    training = run.training
    if training.algorithm == "default" and training.model in BUILTIN_MODELS and not training.warm_start:
        check_histogram_size(run.get_policy(), len(run.schema.numeric), partial(_plan_first_layout, run))


def _plan_first_layout(run: RunConfig) -> UploadLayout:
    # These imports take longer than the rest of `provision`.
    from fallowmere.runs.stages import resolve_stages
    from fallowmere.training.server import ServerTrainer

    policy, stages = run.get_policy(), resolve_stages(run.get_spec()).stages
    trainer = ServerTrainer(
        run.training,
        run.schema,
        round_count=policy.round_count,
        masked_stages=[stage.name for stage in stages if stage.aggregation == "masked"],
        cohort_size=policy.cohort_size,
    )
    return trainer.create_initial_round(policy.budget_bytes).layout
