"""Recomputes round 0 from a run's committed spec, which shows that the run began from the parent it names."""

from collections.abc import Callable, Iterator, Sequence

from fallowmere.audit.replay import Replayer, describes_result
from fallowmere.audit.report import Findings
from fallowmere.errors import FallowmereError
from fallowmere.hashing import Buffer
from fallowmere.protocol.records import CommitRecord
from fallowmere.runs.approval import BUILTIN_MODELS
from fallowmere.runs.parents import adapt_parent
from fallowmere.runs.spec import RunSpec, decode_spec, find_committed_spec
from fallowmere.training.descriptions import find_warm_start_digest
from fallowmere.training.job import create_learner
from fallowmere.training.server import ServerTrainer
from fallowmere.training.state import ServerState

_RecordReader = Callable[[str], list[CommitRecord]]


class _MissingEvidenceError(Exception):
    """Its text names what the audit lacks."""


def check_initial_round(
    records: Sequence[CommitRecord],
    trainer: ServerTrainer,
    replayer: Replayer,
    read_run_records: _RecordReader,
    findings: Findings,
) -> None:
    """Report to `findings` unless `trainer` computes round 0 of `records` from the spec in it."""
    record, is_equal = records[0], False
    # No event has the arithmetic of round 0, but one epoch has one leader.
    is_leader_known = any(later.epoch == record.epoch for later in records[1:2])
    try:
        is_equal = bool(record.spec) and _recompute_round(record, trainer, replayer, read_run_records)
    except _MissingEvidenceError as error:
        findings.add_gap(f"not recomputed, for lack of {error}", "round 0")
        return
    except (ValueError, FallowmereError):
        pass
    if is_equal:
        findings.checked["recomputed initial states"] += 1
    elif not (record.spec and is_leader_known) or replayer.list_other_arithmetics(1):
        findings.add_gap(
            "not recomputed, because another release or processor may have computed it", "round 0"
        )
    else:
        findings.add_violation("round 0 does not follow from the settings and the parent model of its spec")


def _recompute_round(
    record: CommitRecord, trainer: ServerTrainer, replayer: Replayer, read_run_records: _RecordReader
) -> bool:
    spec = decode_spec(record.spec)
    if (header := replayer.read_header(record)) is None:
        raise _MissingEvidenceError("its state")
    baseline = _require_model(replayer, spec.baseline_model) if spec.baseline_model else None
    # The number of banks, the cohort and the count may have changed since round 0.
    is_large = bool(header.dimensions and header.dimensions.is_large)
    trainer = ServerTrainer(
        spec.training,
        spec.schema,
        create_learner(spec.training, spec.schema, is_large),
        round_count=spec.rounds.count,
        masked_stages=[stage.name for stage in spec.stages if stage.aggregation == "masked"],
        cohort_size=header.masking.cohort_size if header.masking else trainer.cohort_size,
    )
    trainer.key_fingerprint = spec.key_fingerprint
    return any(
        describes_result(record, trainer.create_initial_round(header.budget_bytes, parent, baseline))
        for parent in _iterate_parents(spec, replayer, read_run_records)
    )


def _iterate_parents(
    spec: RunSpec, replayer: Replayer, read_run_records: _RecordReader
) -> Iterator[Buffer | None]:
    """Yield what the leader can pass as the parent: with its own category key, or with that of `spec`."""
    if spec.parent_run is not None and spec.parent_round is not None:
        parent = _export_round(replayer, read_run_records(spec.parent_run)[: spec.parent_round + 1], spec)
    elif spec.parent_model:
        parent = _require_model(replayer, spec.parent_model)
    else:
        path = spec.training.warm_start
        if path and not (spec.parent_digest and find_warm_start_digest(path) == spec.parent_digest):
            raise _MissingEvidenceError("the file of training.warm_start")
        yield None
        return
    for key_fingerprint in (None, spec.key_fingerprint):
        yield adapt_parent(parent, spec.schema, key_fingerprint)


def _export_round(replayer: Replayer, records: list[CommitRecord], child: RunSpec) -> Buffer:
    """Return the model of the last of `records`, which are those of the parent run of `child`."""
    if not records or records[-1].round != child.parent_round:
        raise _MissingEvidenceError("the parent run's records")
    if records[-1].model:
        return _require_model(replayer, records[-1].model)
    spec, state = find_committed_spec(records), ServerState()
    if (
        spec is None
        or spec.training.model not in {*BUILTIN_MODELS, child.training.model}
        or not replayer.load_round(state, records, records[-1])
    ):
        raise _MissingEvidenceError("the parent run's state")
    return ServerTrainer(spec.training, spec.schema).export_model(state)


def _require_model(replayer: Replayer, digest: str) -> Buffer:
    if (blob := replayer.read_blob(digest)) is None:
        raise _MissingEvidenceError("a model that its spec names")
    return blob
