"""A bank's own state, from its files alone. Reading it sends no byte, and needs no running client."""

from pathlib import Path

from msgspec import Struct

from fallowmere.client.approvals import Approvals
from fallowmere.client.bank_run import BankRun, find_run, get_provisioned_run
from fallowmere.client.follower_state import FollowerState, read_follower_state
from fallowmere.client.meter import read_usage
from fallowmere.client.model_store import ModelStore
from fallowmere.client.storage import MODEL_FILE_NAME, read_progress
from fallowmere.config import NodeConfig
from fallowmere.files import is_directory_locked
from fallowmere.runs.catalog import CatalogModel
from fallowmere.runs.status import RunStatus


class BankRunStatus(Struct, frozen=True, kw_only=True):
    """One run as the bank knows it.

    Attributes:
        status: That of the latest catalog. None if a client without `--follow` has not finished the run.
        round: The highest committed round that the bank has seen, if it has joined.
        objections: What the run needs and the bank has not approved.
        failure: Why the run has failed at this bank.
    """

    id: str
    name: str
    status: RunStatus | None
    round: int | None = None
    objections: list[str] = []
    failure: str | None = None


class BankModelStatus(Struct, frozen=True, kw_only=True):
    """One model.

    Attributes:
        current: The number of the version that the consortium has made current.
        installed: The number of the version at `path`, if its files are intact.
        run: The run of the version `current`.
        objections: What that version needs and the bank has not approved.
        failure: Why its export has failed.
    """

    name: str
    current: int
    installed: int | None
    path: str
    run: str
    objections: list[str] = []
    failure: str | None = None


class BankStatus(Struct, frozen=True, kw_only=True):
    """What `status` shows for a bank's bundle. `usage_bytes` is an upper bound for the present window."""

    bank: str
    is_client_running: bool
    usage_bytes: int
    budget_bytes: int
    window_seconds: float
    runs: list[BankRunStatus]
    models: list[BankModelStatus]


def read_bank_status(node: NodeConfig) -> BankStatus:
    """Return the status of the bank `node`."""
    approvals, state = Approvals(node), read_follower_state(node.state_directory)
    if state and state.catalog:
        runs = [
            _read_run_status(run, entry.status, approvals, state.run_failures.get(entry.id))
            if (run := find_run(node, entry.id, entry.spec_digest))
            else BankRunStatus(
                id=entry.id, name=entry.name, status=entry.status, failure=state.run_failures.get(entry.id)
            )
            for entry in state.catalog.runs
        ]
        models = [_read_model_status(node, model, approvals, state) for model in state.catalog.models]
    else:
        status = RunStatus.FINISHED if (node.state_directory / MODEL_FILE_NAME).exists() else None
        runs, models = [_read_run_status(get_provisioned_run(node), status, approvals, None)], []
    budget = node.run.budget
    return BankStatus(
        bank=node.name,
        is_client_running=is_directory_locked(node.state_directory),
        usage_bytes=read_usage(node.state_directory, budget.window_seconds),
        budget_bytes=budget.get_limit(),
        window_seconds=budget.window_seconds,
        runs=runs,
        models=models,
    )


def _read_run_status(
    run: BankRun, status: RunStatus | None, approvals: Approvals, failure: str | None
) -> BankRunStatus:
    progress = read_progress(run.directory)
    return BankRunStatus(
        id=run.id,
        name=run.spec.name,
        status=status,
        round=progress.highest_round if progress else None,
        objections=approvals.list_objections(run.spec),
        failure=failure,
    )


def _read_model_status(
    node: NodeConfig, model: CatalogModel, approvals: Approvals, state: FollowerState
) -> BankModelStatus:
    store, version = ModelStore(Path(state.models_directory), model.name), model.current_version
    installed, run = store.read_current(), find_run(node, version.run, version.spec_digest)
    return BankModelStatus(
        name=model.name,
        current=model.current,
        installed=installed.record.number if installed and installed.is_intact() else None,
        path=str(store.current_path),
        run=version.run,
        objections=approvals.list_objections(run.spec, is_scoring_only=True) if run else [],
        failure=state.export_failures.get(model.name),
    )
