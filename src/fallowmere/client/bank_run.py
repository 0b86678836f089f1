"""One run at one bank: its spec, where its files are, and whether they belong to it."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec

from fallowmere.client.approvals import Approvals
from fallowmere.client.bundle_spec import get_bundle_spec, is_committed_spec_missing, store_committed_spec
from fallowmere.client.storage import (
    CACHE_DIRECTORY_NAME,
    RUNS_DIRECTORY_NAME,
    read_progress,
)
from fallowmere.config import NODE_FILE_NAME, RUN_FILE_NAME, NodeConfig
from fallowmere.data.indexing.index import SCHEMAS_DIRECTORY_NAME, BankIndex
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.events import log_event
from fallowmere.files import write_atomically
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.protocol.participant import Progress
from fallowmere.protocol.settings import MAX_COHORT_SIZE, Policy
from fallowmere.runs.catalog import Catalog
from fallowmere.runs.migration import describe_job_differences
from fallowmere.runs.spec import RunSpec, decode_spec, resolve_run_policy
from fallowmere.runs.status import RunStatus
from fallowmere.training.client import ClientTrainer

SPEC_FILE_NAME = "spec.json"


@dataclass(frozen=True)
class BankRun:
    """The run of `spec` at the bank `node`.

    The bundle's run has the state directory itself, as in earlier releases. Any other has `runs/ID` there.
    """

    node: NodeConfig
    spec: RunSpec
    directory: Path

    @property
    def id(self) -> str:
        """That of the spec."""
        return self.spec.id

    @property
    def is_provisioned(self) -> bool:
        """Whether this is the run of the bundle."""
        return self.directory == self.node.state_directory

    @property
    def cache_directory(self) -> Path:
        """The index of the bank's tables, which all runs with this schema share."""
        return get_cache_directory(self.node, self.spec.schema)

    def get_policy(self) -> Policy:
        """Return the policy. A bank uses nothing in it that depends on the number of banks."""
        return resolve_run_policy(self.spec, self.node.run.budget, MAX_COHORT_SIZE)

    def check_approval(self, is_scoring_only: bool = False) -> None:
        """Raise `InputError` if the bank's policy refuses this run, or with `is_scoring_only` its model."""
        if objections := Approvals(self.node).list_objections(self.spec, is_scoring_only):
            raise InputError(
                f"[approval] in {self.node.bundle_directory / NODE_FILE_NAME} does not allow run {self.id}: "
                f"{'; '.join(objections)}"
            )

    def read_progress(self) -> Progress | None:
        """Return the stored progress, which must be of this run."""
        progress = read_progress(self.directory)
        if progress is None or progress.spec_id == self.id:
            return progress
        if progress.spec_id:
            raise InputError(
                f"{self.directory} belongs to another run, {progress.spec_id}, than {RUN_FILE_NAME}, "
                f"{self.id}. For a new run, start with an empty state directory. To export a final model "
                f"that is stored there, pass --round {progress.highest_round}"
            )
        if differences := describe_job_differences(progress.job, self.spec):
            raise InputError(
                f"{self.directory} belongs to a run with other training settings or another schema: "
                f"{differences}. For a new run, start with an empty state directory"
            )
        return progress

    def load_progress(self) -> Progress:
        """Return the progress from which a worker continues."""
        job = self.get_policy().job
        progress = self.read_progress() or Progress(job=job)
        log_event("progress_loaded", run=self.id, highest_round=progress.highest_round)
        return msgspec.structs.replace(progress, job=job)

    def create_trainer(self, get_index: Callable[[], BankIndex] | None = None) -> ClientTrainer:
        """Return the trainer, which imports the model. Call this only for an approved run."""
        return ClientTrainer(
            self.spec.training,
            self.spec.schema,
            self.node.name,
            self.node.require_data_directory(),
            self.cache_directory,
            category_key=self.node.load_category_key(),
            get_index=get_index,
        )

    def find_conflict(self, progress: Progress, stream: str) -> str:
        """Return why `progress` is not of the execution `stream` of this run, or ``""``."""
        if progress.run_id in (None, stream):
            return ""
        return (
            f"{self.directory} belongs to another run than the one that the coordinators have. "
            "To join their run, move that directory away and start the client again"
        )


def describe_missing_run(run: BankRun, catalog: Catalog) -> str:
    """Return why the servers that signed `catalog`, which is not empty, do not serve `run`."""
    if entry := catalog.find_run(run.id):
        return f"the status of run {run.id} is {entry.status}" + (
            f": {entry.failure!r}" * bool(entry.failure)
        )
    other = catalog.runs[0]
    return (
        f"the servers {'have finished' if other.status is RunStatus.FINISHED else 'have'} another run, "
        f"{other.id}, than {run.node.bundle_directory / RUN_FILE_NAME}, {run.id}: its name, schema or "
        "[training] table differs. Get the current bundle, or start the client once the servers have the "
        "bundle's run"
    )


def get_cache_directory(node: NodeConfig, schema: Schema) -> Path:
    """Return the directory of the index under `schema`."""
    directory = node.state_directory / CACHE_DIRECTORY_NAME
    if schema == node.run.schema:
        return directory
    return directory / SCHEMAS_DIRECTORY_NAME / compute_digest(msgspec.json.encode(schema))[:16]


def get_run_directory(node: NodeConfig, run_id: str) -> Path:
    """Return the directory of a run other than that of the bundle."""
    return node.state_directory / RUNS_DIRECTORY_NAME / run_id


def get_provisioned_run(node: NodeConfig) -> BankRun:
    """Return the run of the bundle of the bank `node`."""
    return BankRun(node, get_bundle_spec(node), node.state_directory)


def find_run(node: NodeConfig, run_id: str, spec_digest: str | None = None) -> BankRun | None:
    """Return the bundle's run, or one that `store_run` has stored with a text that has `spec_digest`."""
    if (provisioned := get_provisioned_run(node)).id == run_id:
        return None if spec_digest and is_committed_spec_missing(node, spec_digest) else provisioned
    directory = get_run_directory(node, run_id)
    try:
        text = (directory / SPEC_FILE_NAME).read_bytes()
    except FileNotFoundError:
        return None
    return (
        BankRun(node, decode_spec(text), directory) if spec_digest in (None, compute_digest(text)) else None
    )


def require_run(node: NodeConfig, prefix: str) -> BankRun:
    """Return the only known run whose id starts with `prefix`, or raise `InputError`."""
    paths = (node.state_directory / RUNS_DIRECTORY_NAME).glob(f"*/{SPEC_FILE_NAME}")
    run_ids = {node.run.get_spec().id, *(path.parent.name for path in paths)}
    matches = [run_id for run_id in run_ids if prefix and run_id.startswith(prefix)]
    if len(matches) != 1 or (run := find_run(node, matches[0])) is None:
        raise InputError(
            f"bank {node.name!r} has {'more than one' if matches else 'no'} run whose id starts with "
            f"{prefix!r} in {node.state_directory}; `fallowmere status` lists the runs that it has received"
        )
    return run


def store_run(node: NodeConfig, run_id: str, spec_text: Buffer) -> BankRun:
    """Create the directory of the run `run_id`, whose spec has the signed `spec_text`."""
    spec = decode_spec(bytes(spec_text))
    if spec.id != run_id:
        raise InputError(f"the catalog gives run {run_id} the spec of run {spec.id}")
    if run_id == node.run.get_spec().id:
        store_committed_spec(node, bytes(spec_text))
        return get_provisioned_run(node)
    directory = get_run_directory(node, run_id)
    directory.mkdir(parents=True, exist_ok=True)
    write_atomically(directory / SPEC_FILE_NAME, spec_text)
    return BankRun(node, spec, directory)
