"""The text of `fallowmere status` for a bank's bundle."""

from collections.abc import Iterator

from fallowmere.cli._tables import escape_text, format_table
from fallowmere.client.bank_status import BankRunStatus, BankStatus


def format_bank_status(status: BankStatus) -> str:
    """Return the budget, the runs and the models, and then whatever needs an action at the bank."""
    activity = "running" if status.is_client_running else "not running"
    summary = (
        f"Bank {escape_text(status.bank)}: the client is {activity}.\n"
        f"Budget: {status.usage_bytes / 1e6:.2f} of {status.budget_bytes / 1e6:g} MB "
        f"in the last {status.window_seconds:g} seconds"
    )
    runs = [(run.id, run.name, run.status, run.round, _describe_part(run)) for run in status.runs]
    models = [(model.name, model.current, model.installed, model.path) for model in status.models]
    sections = (
        summary,
        format_table(("run", "name", "status", "round", "this bank"), runs),
        format_table(("model", "current", "installed", "export"), models) if models else "",
        "\n".join(map(escape_text, _iterate_actions(status))),
    )
    return "\n\n".join(filter(None, sections))


def _has_ended(run: BankRunStatus) -> bool:
    return run.status is not None and run.status.has_ended


def _describe_part(run: BankRunStatus) -> str:
    if run.objections:
        return "not approved" if _has_ended(run) else "awaiting approval"
    if run.failure:
        return "failed"
    return "not joined" if run.round is None else "joined"


def _iterate_actions(status: BankStatus) -> Iterator[str]:
    advice = "To allow that: fallowmere approve BUNDLE_DIR"
    for run in status.runs:
        if run.objections and not _has_ended(run):
            yield f"Run {run.id} waits for approval: {'; '.join(run.objections)}. {advice} {run.id}"
        elif run.failure:
            yield f"Run {run.id} has failed at this bank: {run.failure}"
    for model in status.models:
        subject = f"Version {model.current} of {model.name}"
        if model.objections:
            yield f"{subject} waits for approval: {'; '.join(model.objections)}. {advice} {model.run}"
        elif model.failure:
            yield f"{subject} could not be exported: {model.failure}"
