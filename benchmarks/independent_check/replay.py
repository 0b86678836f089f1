"""The checks that need the product's arithmetic: recomputed rounds and their exports."""

from collections.abc import Iterator

import numpy as np
from blake3 import blake3

from benchmarks.independent_check.masking_checks import get_context, list_seeds
from benchmarks.independent_check.record import RunRecord
from benchmarks.independent_check.unmasking import compute_mask
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.layout import UploadLayout
from fallowmere.config import load_run
from fallowmere.errors import InputError
from fallowmere.masking.masked_sum import MaskedSum
from fallowmere.runs.spec import decode_spec
from fallowmere.serving.checkpoints import read_committed_model
from fallowmere.training.blobs import read_model_blob
from fallowmere.training.job import create_learner
from fallowmere.training.server import ServerTrainer
from fallowmere.training.state import RoundResult, ServerState
from fallowmere.training.state_deltas import decode_delta


def check_recomputed_states(record: RunRecord) -> Iterator[str]:
    """At most once: each state is the merge of exactly the listed payloads, as the relay recorded them."""
    for commit, result, _ in _replay_rounds(record):
        actual = [blake3(result.state).hexdigest(), blake3(result.view).hexdigest(), result.is_applied]
        if actual != [commit["state"], commit["view"], commit.get("is_applied", True)]:
            yield f"round {commit['round']} of {record.run} is not the merge of its contributions"
            return


def check_exports(record: RunRecord) -> Iterator[str]:
    """Durability: after all damage to their disks, the replicas in turn export every round as recomputed."""
    run, names = load_run(record.get_bundle("operator") / "run.toml"), _list_replicas(record)
    for commit, _, model_blob in _replay_rounds(record):
        name, expected = names[commit["round"] % len(names)], read_model_blob(model_blob).parameters
        try:
            model = read_committed_model(
                run, [record.get_bundle(name) / "state"], commit["round"], record.run
            )
        except InputError as error:
            yield f"{name} cannot export round {commit['round']} of {record.run}: {error}"
            continue
        is_equal = all(np.array_equal(model.parameters[key], expected[key]) for key in expected)
        if not is_equal or commit["model"] not in (None, blake3(model_blob).hexdigest()):
            yield f"the model of round {commit['round']} of {record.run} at {name} is not the recomputed one"
            return


def _list_replicas(record: RunRecord) -> list[str]:
    return sorted(record.logs.keys() - record.revoked_indices.keys())


def _read_blob(record: RunRecord, digest: str | None) -> bytes | None:
    directory = record.get_bundle(_list_replicas(record)[0]) / "state" / "blobs"
    return (directory / digest).read_bytes() if digest else None


def _sum_payloads(record: RunRecord, commit: dict, layout: UploadLayout) -> IntegerSum | MaskedSum:
    """Add the recorded payloads of `commit`. Each mask is taken from the envelope that its bank sent."""
    context = get_context(record, commit["round"]) if layout.is_masked else None
    total, masks = MaskedSum(context.layout) if context else IntegerSum(layout), []
    for bank, digest, _ in commit["contributions"]:
        total.add_payload((record.directory / "payloads" / digest).read_bytes())
        if context:
            upload = record.select_events("upload", bank=bank, round=commit["round"], body_digest=digest)[0]
            masks.append(
                context.layout.sum_format.pack_share(compute_mask(context, list_seeds(record, upload)))
            )
    return total.remove_masks(masks) if context else total


def _replay_rounds(record: RunRecord) -> Iterator[tuple[dict, RoundResult, bytes]]:
    """Yield each commit record with the merge of its recorded payloads, and with the resulting model."""
    spec, state = decode_spec(record.chain[0]["spec"]), ServerState()
    header = decode_delta(_read_blob(record, record.chain[0]["state"])).header
    trainer = ServerTrainer(
        spec.training,
        spec.schema,
        create_learner(spec.training, spec.schema).resize(header.dimensions),
        round_count=spec.rounds.count,
        masked_stages=[stage.name for stage in spec.stages if stage.aggregation == "masked"],
        cohort_size=spec.rounds.cohort_size,
    )
    trainer.key_fingerprint = spec.key_fingerprint
    models = (_read_blob(record, digest) for digest in (spec.parent_model, spec.baseline_model))
    result = trainer.create_initial_round(header.budget_bytes, *models)
    for commit in record.chain:
        if commit["round"]:
            # It has the `rounds.count` that the leader had, which is lowered to end the provisioned run.
            header = decode_delta(_read_blob(record, commit["state"])).header
            total = _sum_payloads(record, commit, result.layout)
            result = trainer.merge_round(state, total, len(commit["contributions"]), header)
        state.apply_result(result)
        yield commit, result, trainer.export_model(state)
