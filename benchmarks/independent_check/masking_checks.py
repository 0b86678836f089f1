"""The checks of masking. They need the product's formats, and none of its decisions."""

import json
import re
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from benchmarks.independent_check.faults import MIN_WORKER_QUORUM
from benchmarks.independent_check.record import Record, RunRecord
from benchmarks.independent_check.recorder import Event, decode_statement
from benchmarks.independent_check.unmasking import (
    RETIRED_DIRECTORY_NAME,
    find_markers,
    list_secrets,
    read_seeds,
)
from fallowmere.masking.envelopes import EnvelopeError, RoundContext, verify_envelope
from fallowmere.masking.keys import create_context, decode_envelope
from fallowmere.protocol.records import decode_record

# The body of a request for mask sums: the run, the digest of the round's context, and that of the seal.
_RELEASE_PATTERN = re.compile(
    rb"\xa3run\xb0([0-9a-f]{16})\xa6run_id.{1,70}?\xaecontext_digest\xc4\x20(.{32})"
    rb"\xa7release.\xabseal_digest\xc4\x20(.{32})",
    re.DOTALL,
)
# Uniform bytes exceed this with probability 1e-12, at 255 degrees of freedom.
_MAX_CHI_SQUARE = 447
# The seeds and the markers of each payload and envelope. Each planted violation would compute them again.
_opened_uploads: dict[tuple[str, str], tuple[list[bytes], dict[bytes, str]]] = {}


def check_uploads_are_masked(record: RunRecord) -> Iterator[str]:
    """Each upload of a real client has an envelope, and begins with uniform bytes."""
    for upload in _list_real_uploads(record):
        if not upload["envelope"]:
            yield f"{upload['bank']} sent a plain upload for round {upload['round']} of {record.run}"
            continue
        size = get_context(record, upload["round"]).layout.plan.share_size
        counts = np.bincount(np.frombuffer(_read_payload(record, upload), np.uint8)[:size], minlength=256)
        if ((counts - size / 256) ** 2).sum() / (size / 256) > _MAX_CHI_SQUARE:
            yield f"the upload of {upload['bank']} for round {upload['round']} of {record.run} is not uniform"


def check_no_plain_upload(record: Record) -> Iterator[str]:
    """No server's traffic or disk has the values, a mask or a seed of an upload. No seed is used twice."""
    markers, owners = {}, {}
    for run in record.runs.values():
        for upload in filter(lambda upload: upload["envelope"], _list_real_uploads(run)):
            if (key := (upload["body_digest"], upload["envelope"])) not in _opened_uploads:
                context, seeds = get_context(run, upload["round"]), list_seeds(run, upload)
                _opened_uploads[key] = seeds, list_secrets(context, _read_payload(run, upload), seeds)
            seeds, secrets = _opened_uploads[key]
            markers |= secrets
            if any(owners.setdefault(seed, upload["digest"]) != upload["digest"] for seed in seeds):
                yield f"{upload['bank']} used a seed twice"
    yield from find_markers(markers, record.server_paths)


def check_hostile_uploads(record: RunRecord) -> Iterator[str]:
    """No payload that breaks a norm limit under its mask is merged."""
    attacks = {event["digest"]: event["attack"] for event in record.select_events("hostile_upload")}
    for commit, bank, digest in record.list_merges():
        if digest in attacks:
            yield f"round {commit['round']} merged the payload {attacks[digest]!r} of {bank}"
    if record.chain[0].get("index", 0) == 0 and not attacks:
        yield "no hostile payload was sent"


def check_one_sum(record: Record) -> Iterator[str]:
    """Between the replicas, masks are requested for one seal of a round: the one that its commit names."""
    seals = defaultdict(set)
    for run, context_digest, seal in list_release_requests(record):
        seals[run, context_digest].add(seal)
    for run in record.runs.values():
        for round_number, parent in enumerate(run.chain, 1):
            if parent.get("masking"):
                keys = ((run.run, context.digest.hex()) for context in list_contexts(run, round_number))
                requested = set().union(*(seals.pop(key, ()) for key in keys))
                commit = next(iter(run.chain[round_number:]), {"is_applied": False})
                # A skipped or cancelled round may lack its sum. One replica asks nobody.
                is_required = commit.get("is_applied", True) and len(record.logs) > 1
                if len(requested) > 1 or (is_required and requested != {commit.get("seal")}):
                    yield f"round {round_number} of {run.run} had masks requested for {sorted(requested)}"
    yield from (f"{run} had masks requested for a round that is not in the log" for run, _ in seals)


def check_worker_faults(record: Record) -> Iterator[str]:
    """With a quorum that starts the key holders' workers, some were found, killed and paused."""
    if record.settings["rounds"]["quorum"] >= MIN_WORKER_QUORUM:
        names = {event["name"] for event in record.select_events("fault")}
        yield from (f"no fault {name}" for name in sorted({"worker SIGKILL", "worker SIGSTOP"} - names))


def list_release_requests(record: Record) -> list[tuple[str, str, str]]:
    """Return the run, the context's digest and the seal's digest of each request for mask sums."""
    paths = (
        path for path in record.server_paths if re.fullmatch("coordinator-. to coordinator-.", path.name)
    )
    return [request for path in paths for request in _find_release_requests(path, path.stat().st_size)]


def get_context(record: RunRecord, round_number: int) -> RoundContext:
    """Return the context under which the masked round `round_number` began. Its retries have its layout."""
    parent = decode_record(json.dumps(record.chain[round_number - 1]).encode())
    return create_context(parent.run_id, round_number, parent.layout, parent.masking)


def list_contexts(record: RunRecord, round_number: int) -> list[RoundContext]:
    """Return that context, and each of a retry that a bank was told of."""
    first = get_context(record, round_number)
    proofs = {event["proof"] for event in record.select_events("notice", round=round_number - 1)}
    maskings = {decode_statement(bytes.fromhex(proof))["masking"] for proof in proofs}
    return [
        first,
        *(create_context(first.run_id, round_number, first.layout.source, item) for item in maskings),
    ]


def _find_context(record: RunRecord, upload: Event) -> RoundContext:
    """Return the context for which the envelope of `upload` is signed."""
    certified = decode_envelope(bytes.fromhex(upload["envelope"]))
    keys = {certified.envelope.bank: Ed25519PublicKey.from_public_bytes(certified.key.public_key)}
    for context in list_contexts(record, upload["round"]):
        with suppress(EnvelopeError):
            verify_envelope(context, certified.envelope, keys)
            return context
    raise EnvelopeError(f"the envelope of {upload['bank']} is for no context of round {upload['round']}")


def list_seeds(record: RunRecord, upload: Event) -> list[bytes]:
    """Return the seeds of `upload`."""
    bundles = [*map(record.get_bundle, record.logs), *record.directory.glob(f"*/{RETIRED_DIRECTORY_NAME}/*")]
    return read_seeds(_find_context(record, upload), bytes.fromhex(upload["envelope"]), bundles)


@cache
def _find_release_requests(path: Path, _size: int) -> list[tuple[str, str, str]]:
    matches = _RELEASE_PATTERN.findall(path.read_bytes())
    return [(run.decode(), context.hex(), seal.hex()) for run, context, seal in matches]


def _list_real_uploads(record: RunRecord) -> list[Event]:
    uploads = (upload for upload in record.select_events("upload") if upload["bank"] in record.real_banks)
    return list({upload["body_digest"]: upload for upload in uploads if upload["body_digest"]}.values())


def _read_payload(record: Record, upload: Event) -> bytes:
    return (record.directory / "payloads" / upload["body_digest"]).read_bytes()
