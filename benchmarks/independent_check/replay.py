"""The checks that need the product's arithmetic: recomputed rounds and their exports."""

from collections.abc import Iterator

import numpy as np
from blake3 import blake3

from benchmarks.independent_check.deployment import ROUNDS
from benchmarks.independent_check.record import Record
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.config import load_run
from fallowmere.errors import InputError
from fallowmere.privacy.keys import read_category_key
from fallowmere.serving.checkpoints import read_committed_model
from fallowmere.training.blobs import read_model_blob
from fallowmere.training.server import ServerTrainer
from fallowmere.training.state import RoundResult, ServerState
from fallowmere.training.state_deltas import decode_delta


def check_recomputed_states(record: Record) -> Iterator[str]:
    """At most once: each state is the merge of exactly the listed payloads, as the relay recorded them."""
    for commit, result, _ in _replay_rounds(record):
        actual = [blake3(result.state).hexdigest(), blake3(result.view).hexdigest(), result.is_applied]
        if actual != [commit["state"], commit["view"], commit.get("is_applied", True)]:
            yield f"round {commit['round']} is not the merge of its contributions"
            return


def check_exports(record: Record) -> Iterator[str]:
    """Durability: after all damage to their disks, the replicas in turn export every round as recomputed."""
    run = load_run(record.directory / "run.toml")
    names = sorted(record.logs.keys() - record.revoked_rounds.keys())
    for commit, _, model_blob in _replay_rounds(record):
        name, expected = names[commit["round"] % len(names)], read_model_blob(model_blob).parameters
        try:
            model = read_committed_model(run, [record.get_bundle(name) / "state"], commit["round"])
        except InputError as error:
            yield f"{name} cannot export round {commit['round']}: {error}"
            continue
        is_equal = all(np.array_equal(model.parameters[key], expected[key]) for key in expected)
        if not is_equal or commit["model"] not in (None, blake3(model_blob).hexdigest()):
            yield f"the model of round {commit['round']} at {name} is not the recomputed one"
            return


def _read_round_count(record: Record, commit: dict) -> int | None:
    """Return the `rounds.count` that the leader of `commit` had. It is lowered to end the run."""
    name = min(record.logs.keys() - record.revoked_rounds.keys())
    path = record.get_bundle(name) / "state" / "blobs" / commit["state"]
    return decode_delta(path.read_bytes()).header.round_count


def _replay_rounds(record: Record) -> Iterator[tuple[dict, RoundResult, bytes]]:
    """Yield each commit record with the merge of its recorded payloads, and with the resulting model."""
    run = load_run(record.directory / "run.toml")
    trainer, state = ServerTrainer(run.training, run.schema, round_count=ROUNDS["count"]), ServerState()
    trainer.key_fingerprint = read_category_key(
        record.get_bundle(record.real_banks[0]) / "category.key"
    ).fingerprint
    result = trainer.create_initial_round(run.get_policy().budget_bytes)
    for commit in record.chain:
        if commit["round"]:
            total = IntegerSum(result.layout)
            for _, digest, _ in commit["contributions"]:
                total.add_payload((record.directory / "payloads" / digest).read_bytes())
            trainer.round_count = _read_round_count(record, commit)
            result = trainer.merge_round(state, total, len(commit["contributions"]))
        state.apply_result(result)
        yield commit, result, trainer.export_model(state)
