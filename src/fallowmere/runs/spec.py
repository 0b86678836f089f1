"""What a run is: the same object at the operator, in the commit log and on the wire."""

import secrets
from collections.abc import Iterable, Sequence
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.settings import BudgetSettings, Policy, RoundSettings, resolve_policy
from fallowmere.stages.states import EncodingState, EvaluationState, TrainingState
from fallowmere.training.descriptions import describe_differences, describe_settings
from fallowmere.training.origin import ModelOrigin
from fallowmere.training.settings import TrainingSettings, compute_job_digest

DEFAULT_RUN_NAME = "default"
RUN_ID_LENGTH = 16
# A schema of 1,000 columns with long names takes a fifth of this.
MAX_SPEC_BYTES = 1 << 20

RunId = Annotated[str, Meta(pattern=rf"\A[0-9a-f]{{{RUN_ID_LENGTH}}}\Z")]
# It becomes the name of a directory at each bank.
RunName = Annotated[
    str,
    Meta(
        pattern=r"\A[A-Za-z0-9][A-Za-z0-9_.-]{0,62}\Z",
        description="1 to 63 ASCII letters, digits, '_', '.' or '-', beginning with a letter or a digit",
    ),
]
Digest = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
KeyFingerprint = Annotated[int, Meta(ge=0, lt=2**32)]


class StageSpec(Struct, frozen=True, forbid_unknown_fields=True):
    """A stage that a run may enter, by the tag of its `StageState`, and how its uploads are added."""

    name: str
    aggregation: Literal["plain", "masked"] = "plain"


def list_builtin_stages(aggregation: Literal["plain", "masked"] = "plain") -> tuple[StageSpec, ...]:
    """Return the stages that every run has. A leader resolves all those of a new run."""
    states = (EncodingState, TrainingState, EvaluationState)
    return tuple(StageSpec(str(state.__struct_config__.tag), aggregation) for state in states)


class RunSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A run, with every default of `training` resolved.

    Attributes:
        name: Runs with one name form a series of model versions.
        rounds: As the run began. The operator may change them between two starts.
        parent_digest: That of the tensors of `training.warm_start`, if the author of the spec had the file.
        key_fingerprint: That of the banks' category key, if it is known.
        is_key_declared: The operator has set `key_fingerprint`. Otherwise it is that of the key in the
            bundles, and does not bind the banks that have chosen a key of their own.
        parent_model: The digest of the committed model blob that a submitted run begins from.
        baseline_model: That of the version which was current when it began.
        parent_run: In place of `parent_model`, the run whose model of `parent_round` it begins from.
    """

    format_version: Literal[1] = 1
    id: RunId
    name: RunName = DEFAULT_RUN_NAME
    training: TrainingSettings
    schema: Schema
    rounds: RoundSettings = msgspec.field(default_factory=RoundSettings)
    stages: tuple[StageSpec, ...] = msgspec.field(default_factory=list_builtin_stages)
    parent_digest: Digest | None = None
    key_fingerprint: KeyFingerprint | None = None
    is_key_declared: bool = False
    parent_model: Digest | None = None
    baseline_model: Digest | None = None
    parent_run: RunId | None = None
    parent_round: int | None = None


def resolve_run_policy(spec: RunSpec, budget: BudgetSettings, bank_count: int) -> Policy:
    """Return the policy of `spec` in a deployment with `budget` and `bank_count`, or raise `InputError`."""
    job = compute_job_digest(spec.training, spec.schema)
    return resolve_policy(spec.rounds, budget, job=job, bank_count=bank_count)


def draw_run_id() -> str:
    """Return a random id for a run or a schedule that is about to be submitted."""
    return secrets.token_hex(RUN_ID_LENGTH // 2)


def compute_run_id(name: str, training: TrainingSettings, schema: Schema) -> str:
    """Return the id of a provisioned run.

    It is a digest, so that bundles of an earlier release or of a new authority get the id of the run that
    they continue. It must therefore be the same in every release (journal/run-specs.md).
    """
    identity = (name, compute_job_digest(training, schema), training.warm_start)
    return compute_digest(msgspec.json.encode(identity))[:RUN_ID_LENGTH]


def encode_spec(spec: RunSpec) -> str:
    """Return the canonical JSON text of `spec`."""
    return msgspec.json.encode(spec, order="deterministic").decode()


def compute_spec_digest(text: str) -> str:
    """Return the digest by which the catalog names the spec with the JSON `text`."""
    return compute_digest(text.encode())


def decode_spec(text: str | bytes) -> RunSpec:
    """Invert `encode_spec`, or raise `InputError`. It imports and reads nothing that the spec names."""
    if len(text) > MAX_SPEC_BYTES:
        raise InputError(f"the run spec has {len(text)} bytes; the limit is {MAX_SPEC_BYTES}")
    try:
        return msgspec.json.decode(text, type=RunSpec)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InputError(f"invalid run spec: {error}") from error


def find_committed_spec(records: Iterable[CommitRecord]) -> RunSpec | None:
    """Return the spec in `records`, or None if an earlier release has committed all of them."""
    return next((decode_spec(record.spec) for record in records if record.spec), None)


def find_model_origin(records: Sequence[CommitRecord], round_number: int) -> ModelOrigin | None:
    """Return the origin of the model of `round_number`, or None if `records` have no spec."""
    spec, commit_time = find_committed_spec(records), records[round_number].time
    return None if spec is None else ModelOrigin(spec.id, spec.name, spec.parent_digest, commit_time)


def describe_spec_differences(stored: RunSpec, configured: RunSpec) -> str:
    """Return the settings in which two runs differ, or ``""`` if they have one id."""
    if stored.id == configured.id:
        return ""
    settings = (
        describe_settings(spec.training, spec.schema) | {"name": f'"{spec.name}"'}
        for spec in (stored, configured)
    )
    return describe_differences(*settings) or f"its id is {stored.id}, not {configured.id}"
