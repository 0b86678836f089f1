"""Refuses a new run whose histograms, which cannot shrink, exceed the budget."""

from fallowmere.config import RunConfig
from fallowmere.errors import InputError
from fallowmere.protocol.ledger import Ledger
from fallowmere.protocol.records import get_upload_size
from fallowmere.protocol.window import get_request_bound
from fallowmere.runs.approval import BUILTIN_MODELS

# More than a numeric column takes with the largest cohort. Only a schema near the budget is planned exactly.
MAX_COLUMN_BYTES = 8000


def check_first_upload(run: RunConfig) -> None:
    """Raise `InputError` if the numeric columns of the cold start `run` make round 1 exceed the budget."""
    training, policy, column_count = run.training, run.get_policy(), len(run.schema.numeric)
    is_builtin = training.algorithm == "default" and training.model in BUILTIN_MODELS
    if training.warm_start or not is_builtin or MAX_COLUMN_BYTES * column_count <= policy.budget_bytes:
        return
    # These imports take longer than the rest of `provision`.
    from fallowmere.runs.stages import resolve_stages
    from fallowmere.training.server import ServerTrainer

    stages = resolve_stages(run.get_spec()).stages
    trainer = ServerTrainer(
        training,
        run.schema,
        round_count=policy.round_count,
        masked_stages=[stage.name for stage in stages if stage.aggregation == "masked"],
        cohort_size=policy.cohort_size,
    )
    upload_bytes = get_request_bound(
        get_upload_size(trainer.create_initial_round(policy.budget_bytes).layout)
    )
    if upload_bytes > (max_bytes := Ledger(run.budget).max_reservable_bytes):
        raise InputError(
            f"with {column_count} numeric columns and a cohort of {policy.cohort_size}, one upload of "
            f"round 1 needs {upload_bytes} bytes, but budget.limit_bytes leaves {max_bytes}; raise that "
            "limit, lower rounds.cohort_size, or list fewer columns"
        )
