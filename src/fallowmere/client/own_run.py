"""Checks that a bank's state, its bundle and the rounds that it is sent belong to one run."""

from fallowmere.client.storage import read_progress
from fallowmere.config import CATEGORY_KEY_FILE_NAME, NODE_FILE_NAME, RUN_FILE_NAME, NodeConfig
from fallowmere.errors import InputError
from fallowmere.protocol.participant import Progress
from fallowmere.runs.migration import describe_job_differences
from fallowmere.transport.signatures import RoundStatement, SignedSpec


def check_approval(node: NodeConfig) -> None:
    """Raise `InputError` if the bank `node` has an `[approval]` table that refuses its bundle's run."""
    spec = node.run.get_spec()
    if node.approval and (objections := node.approval.list_objections(spec)):
        raise InputError(
            f"[approval] in {node.bundle_directory / NODE_FILE_NAME} does not allow run {spec.id}: "
            f"{'; '.join(objections)}"
        )


def read_own_progress(node: NodeConfig) -> Progress | None:
    """Return the stored progress of the bank `node`, which must be of the run of its bundle."""
    progress, spec = read_progress(node.state_directory), node.run.get_spec()
    if progress is None or progress.spec_id == spec.id:
        return progress
    if progress.spec_id:
        raise InputError(
            f"{node.state_directory} belongs to another run, {progress.spec_id}, than {RUN_FILE_NAME}, "
            f"{spec.id}. For a new run, start with an empty state directory. To export a final model that "
            f"is stored there, pass --round {progress.highest_round}"
        )
    if differences := describe_job_differences(progress.job, spec):
        raise InputError(
            f"{node.state_directory} belongs to a run with other training settings or another schema: "
            f"{differences}. For a new run, start with an empty state directory"
        )
    return progress


def find_run_conflict(node: NodeConfig, run_id: str, progress: Progress, statement: RoundStatement) -> str:
    """Return why the bank `node`, whose bundle is for `run_id`, must not follow `statement`, or ``""``."""
    if statement.spec and statement.spec.id != run_id:
        return (
            f"the servers {'have finished' if statement.model else 'have'} another run, {statement.spec.id}, "
            f"than {node.bundle_directory / RUN_FILE_NAME}, {run_id}: its name or training.warm_start "
            "differs. Get the current bundle, or start the client once the servers have the bundle's run"
        )
    if progress.run_id not in (None, statement.run_id):
        return (
            f"{node.state_directory} belongs to another run than the one that the coordinators have. "
            "To join their run, move that directory away and start the client again"
        )
    return ""


def check_category_key(node: NodeConfig, spec: SignedSpec) -> bool:
    """Return whether the bank `node` has the key of `spec`. Raise `InputError` if it lacks and needs it."""
    key, expected = node.load_category_key(), spec.key_fingerprint
    is_exempt = node.category_key_path is not None and not spec.is_key_declared
    if key is None or is_exempt or expected in (None, key.fingerprint):
        return key is not None and key.fingerprint == expected
    if expected in key.backups:
        advice = f"Copy category-{expected:08x}.key from the bundle or the state directory over that file"
    else:
        advice = "Get that key from the operator or from another bank"
    raise InputError(
        f"{node.category_key_path or node.bundle_directory / CATEGORY_KEY_FILE_NAME} has fingerprint "
        f"{key.fingerprint:08x}, but run {spec.id} expects {expected:08x}; all banks need the same key. "
        f"{advice}. If the banks have chosen this key, the operator must set category_key_fingerprint"
    )
