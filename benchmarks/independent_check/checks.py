"""The checks that use no code of the product. Each yields one message for each violation."""

import re
import signal
from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cache
from itertools import combinations, pairwise
from pathlib import Path

import msgspec
from blake3 import blake3
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ec import ECDSA
from cryptography.hazmat.primitives.hashes import SHA256

from benchmarks.independent_check.deployment import ROUNDS
from benchmarks.independent_check.privacy import find_secrets
from benchmarks.independent_check.record import Record, RunRecord
from benchmarks.independent_check.recorder import Event

# The relay reads a bank's bytes later than they were sent, which can move a burst into the next window.
TIMESTAMP_TOLERANCE_SECONDS = 0.5
PROTOCOL_DOCUMENT = Path(__file__).parents[2] / "docs" / "protocol.md"

# The answers for which an aggregator has to read the payload.
_ADMITTED_ANSWERS = ("accepted", "malformed", "non_finite", "norm_exceeded")
_SIGNATURE_CONTEXTS = {"notice": b"fallowmere round statement 2\0", "catalog": b"fallowmere catalog 1\0"}


def check_stored_before_served(record: Record) -> Iterator[str]:
    """Durability: when a round first reaches a bank, it is logged, and a majority has its whole chain."""
    for disks in record.select_events("disks"):
        if disks["copy_count"] + disks["damaged_count"] <= len(record.logs) // 2:
            yield f"round {disks['round']} of {disks['run']} was served with {disks['copy_count']} copies"
        if not disks["is_logged"] and not disks["damaged_count"]:
            yield f"round {disks['round']} of {disks['run']} was served before any commit log had it"


def check_one_history(record: Record) -> Iterator[str]:
    """Durability: all replicas end with one hash chain, and a revoked one with a prefix. Runs chain too."""
    lines = max(record.logs.values(), key=len)
    for name, log in record.logs.items():
        if log != (lines[: len(log)] if name in record.revoked_indices else lines):
            yield f"the log of {name} differs from the longest log"
    digests = [None, *(blake3(line.encode()).hexdigest() for line in lines)]
    heads: dict[str, tuple] = {}
    for index, commit in enumerate(record.chain):
        if (commit.get("index", commit["round"]), commit.get("log_parent")) != (index, digests[index]):
            yield f"record {index} does not extend the log"
        expected = heads.get(commit["spec_id"], (0, None, commit["run_id"]))
        if (commit["round"], commit["parent"], commit["run_id"]) != expected:
            yield f"record {index} does not extend the run {commit['spec_id']}"
        heads[commit["spec_id"]] = commit["round"] + 1, digests[index + 1], commit["run_id"]


def check_merged_payloads(record: RunRecord) -> Iterator[str]:
    """At most once: each merged payload was sent whole, unrefused, by that bank for that round and base."""
    for commit, bank, uploads in _list_merged_uploads(record):
        if not _find_holders(uploads, record.chain[commit["round"] - 1]):
            yield f"round {commit['round']} merged a payload that {bank} did not deliver for it"


def check_staleness(record: RunRecord) -> Iterator[str]:
    """At most once: no payload is merged past the staleness limit, counted from its first assignment."""
    assignments = _index_assignments(record)
    for commit, bank, uploads in _list_merged_uploads(record):
        grants = filter(None, (assignments.get(_get_grant_key(upload)) for upload in uploads))
        # A replay after the commit uses a grant of a later round, whose attempts count from 0 again.
        events = [*uploads, *(grant for grant in grants if grant["round"] < commit["round"])]
        attempt = min((event["attempt"] for event in events), default=0)
        if not 0 <= commit["attempt"] - attempt <= ROUNDS["staleness_limit"]:
            yield f"attempt {commit['attempt']} of round {commit['round']} merged attempt {attempt} of {bank}"
    attempts = {commit["round"] - 1: commit["attempt"] for commit in record.chain}
    for assignment in assignments.values():
        if assignment["attempt"] > attempts.get(assignment["round"], assignment["attempt"]):
            yield f"round {assignment['round'] + 1} was committed in an attempt that had been aborted"


def check_outcomes(record: RunRecord) -> Iterator[str]:
    """At most once: a proof names exactly the applied payloads of its round, and none if it was skipped."""
    tags = defaultdict(list)
    for commit, bank, digest in record.list_merges():
        if commit.get("is_applied", True):
            tags[commit["round"]].append(blake3(f"{digest}{bank}".encode()).hexdigest()[:16])
    for notice in record.select_events("notice"):
        if notice["tags"] != sorted(tags[notice["round"]]):
            yield f"{notice['bank']} was told other outcomes of round {notice['round']} than its record has"
    is_plain = record.chain[0].get("index", 0) == 0 and record.settings["training"]["algorithm"] != "default"
    if is_plain and all(commit.get("is_applied", True) for commit in record.chain):
        yield "no round was skipped"


def check_one_payload_per_round(record: RunRecord) -> Iterator[str]:
    """At most once: a real client sends other bytes only if the first are stale, or lost on both sides."""
    uploads = defaultdict(list)
    for upload in record.select_events("upload"):
        if upload["bank"] in record.real_banks:
            uploads[upload["bank"], upload["round"]].append(upload)
    for first, second in (pair for group in uploads.values() for pair in combinations(group, 2)):
        if (
            first["digest"] == second["digest"]
            or second["attempt"] - first["attempt"] > ROUNDS["staleness_limit"]
        ):
            continue
        is_dropped = record.has_event_between("exit", first["aggregator"], first, second)
        is_held = first["answer"] == "accepted" and not is_dropped
        if is_held or not record.has_event_between("disk_loss", first["bank"], first, second):
            yield f"{first['bank']} offered a second payload for round {first['round']}"


def check_private_states(record: RunRecord) -> Iterator[str]:
    """At most once: a real client trains from the private state of its latest applied payload.

    After the loss of its disk, it continues from that of any applied payload, or from none.
    """
    applied = {digest for commit, _, digest in record.list_merges() if commit.get("is_applied", True)}
    for bank in record.real_banks:
        expected_states, applied_states = {None}, {None}
        for event in record.events:
            if event["kind"] == "disk_loss" and event["node"] == bank:
                expected_states = applied_states
            elif event["kind"] == "upload" and event["bank"] == bank:
                if event["stored_digest"] != event["digest"]:
                    if not _was_read_after_disk_loss(record, event):
                        yield f"{bank} offered a payload for round {event['round']} that it had not stored"
                    continue
                if event["private_state"] not in expected_states:
                    yield f"{bank} computed round {event['round']} from a wrong private state"
                expected_states = {event["private_state"]}
                if event["digest"] in applied:
                    applied_states.add(event["next_private_state"])
                    if event is record.select_events("upload", bank=bank, digest=event["digest"])[-1]:
                        expected_states = {event["next_private_state"]}


def check_committed_reads(record: RunRecord) -> Iterator[str]:
    """Committed reads: every statement and blob that was served belongs to its round in the history."""
    for notice in record.select_events("notice"):
        commit = record.chain[min(notice["round"], len(record.chain) - 1)]
        digests = {commit["view"], commit["model"], *(part[0] for part in commit.get("view_parts", ()))}
        is_committed = all(notice[key] == commit[key] for key in ("round", "state", "view", "model"))
        is_of_run = (notice["signed_run"], notice["stream"]) == (record.run, commit["run_id"])
        if not is_committed or not is_of_run or not digests.issuperset(notice["blobs"]):
            yield f"{notice['bank']} was served a round {notice['round']} that is not in the history"


def check_monotonic_rounds(record: RunRecord) -> Iterator[str]:
    """Committed reads: no bank is served a round before one that it has used, even if it lost its disk."""
    used_rounds, connection_rounds = Counter(), {}
    for event in record.events:
        bank = event.get("bank")
        if event["kind"] == "enroll":
            if bank in record.real_banks:
                used_rounds[bank] = max(used_rounds[bank], event["highest_round"])
            connection_rounds[event["connection"]] = max(used_rounds[bank], event["highest_round"])
        elif event["kind"] == "notice" and event["name"] != "Outcome":
            if (highest_round := connection_rounds.get(event["connection"])) is None:
                yield f"{bank} was served round {event['round']} without an enrollment"
            elif event["round"] < highest_round:
                yield f"{bank} was served round {event['round']} after round {highest_round}"
            connection_rounds[event["connection"]] = event["round"]
        elif event["kind"] == "upload" and bank in record.real_banks:
            if event["round"] - 1 < used_rounds[bank]:
                yield f"{bank} went back from round {used_rounds[bank]} to {event['round'] - 1}"
            used_rounds[bank] = event["round"] - 1


def check_catch_ups(record: Record) -> Iterator[str]:
    """Budget and committed reads: no process of a real client claims charges or a catch-up that it lacks."""
    received = defaultdict(set)
    for event in record.events:
        if event["kind"] in ("catch_up", "charges"):
            received[event["bank"]].add(event.get("run"))
        elif event["kind"] == "exit":
            received[event["node"]].clear()
        elif event.get("bank") in record.real_banks:
            has_claim = event.get("is_caught_up") or event.get("has_charges")
            if has_claim and event.get("run") not in received[event["bank"]]:
                yield f"{event['bank']} skipped its catch-up at {event['aggregator']}"


def check_signatures(record: Record) -> Iterator[str]:
    """Signatures: a coordinator has signed each proof and catalog. No client trains on a forgery."""
    authority = x509.load_pem_x509_certificate((record.get_bundle("operator") / "ca.pem").read_bytes())
    for kind, context in _SIGNATURE_CONTEXTS.items():
        for event in record.select_events(kind):
            if _is_signed(event["proof"], context, authority) == event.get("is_forged", False):
                yield f"the signature of a {kind} for {event['bank']} contradicts is_forged"
    forgeries = record.select_events("notice", is_forged=True)
    for notice in forgeries:
        if record.select_events("upload", connection=notice["connection"], grant=notice["grant"]):
            yield f"{notice['bank']} trained on a forged proof of round {notice['round']}"
    if not forgeries:
        yield "no proof was forged"


def check_quorum(record: RunRecord) -> Iterator[str]:
    """Quorum: each round has enough banks, none twice, and no abstention."""
    abstentions = {upload["body_digest"] for upload in record.select_events("upload", is_abstention=True)}
    quorum = record.settings["rounds"]["quorum"]
    for parent, commit in pairwise(record.chain):
        banks = {bank for bank, digest, _ in commit["contributions"] if digest not in abstentions}
        # A masked round whose seal is abandoned has no contribution, and must not count.
        counts = [item["metrics"].get("abandoned_round_count", 0) for item in (parent, commit)]
        is_abandoned = parent.get("masking") and counts[1] == counts[0] + 1
        is_empty = is_abandoned and not commit["contributions"] and not commit.get("is_applied", True)
        if not is_empty and not quorum <= len(banks) == len(commit["contributions"]):
            yield f"round {commit['round']} merged {commit['contributions']}"


def check_sent_bytes(record: Record) -> Iterator[str]:
    """Budget: no window holds more than the limit of a real bank's TCP payload, with that of its exports."""
    for bank, peak in get_sent_peaks(record).items():
        if bank in record.real_banks and peak > record.settings["budget"]["limit_bytes"]:
            yield f"{bank} sent {peak} bytes in one window"


def check_admitted_bytes(record: Record) -> Iterator[str]:
    """Budget: all aggregators together admit at most the limit from any bank, with or without a meter."""
    for bank, peak in get_admitted_peaks(record).items():
        if peak > record.settings["budget"]["limit_bytes"]:
            yield f"{peak} payload bytes of {bank} were admitted in one window"


def check_single_use_grants(record: Record) -> Iterator[str]:
    """Budget: each admitted upload has its own grant, from that aggregator and for its run and round."""
    assignments, used_grants = _index_assignments(record), set()
    for upload in _list_admitted_uploads(record):
        assignment, grant = assignments.get(_get_grant_key(upload)), (upload["bank"], upload["grant"])
        is_assigned = assignment and (assignment["run"], assignment["round"] + 1) == _get_round_key(upload)
        if not is_assigned or grant in used_grants:
            yield f"the upload {upload} was admitted without an unused grant"
        used_grants.add(grant)


def check_revoked_contributions(record: RunRecord) -> Iterator[str]:
    """Revocation: no later round merges a payload of a revoked bank, or one at a revoked aggregator."""
    for commit, bank, uploads in _list_merged_uploads(record):
        revoked = {name for name, index in record.revoked_indices.items() if commit["index"] > index}
        if revoked and (
            bank in revoked or _find_holders(uploads, record.chain[commit["round"] - 1]) <= revoked
        ):
            yield f"round {commit['round']} merged {bank} after the revocation of {sorted(revoked)}"


def check_revoked_reads(record: Record) -> Iterator[str]:
    """Revocation: a revoked replica gets no later round, and a restart readmits no bank or aggregator."""
    for name in record.revoked_indices.keys() & record.logs.keys():
        for commit in record.chain[record.revoked_indices[name] + 1 :]:
            if (record.get_bundle(name) / "state" / "blobs" / commit["state"]).exists():
                yield f"{name} received round {commit['round']} after its revocation"
    (restart,) = record.select_events("restart_after_revocation")
    for notice in record.select_events("notice"):
        if notice["time"] > restart["time"] and record.revoked_indices.keys() & _get_grant_key(notice)[:2]:
            yield f"{notice['aggregator']} served {notice['bank']} after a revocation and a restart"


def check_privacy(record: Record) -> Iterator[str]:
    """Privacy: no raw value and no key of a bank is in what banks sent, or in a server's file."""
    bundles = [record.get_bundle(bank) for bank in record.real_banks]
    return find_secrets(record.directory / "data", bundles, record.server_paths)


def check_refusals(record: Record) -> Iterator[str]:
    """Refusals: exactly the documented reasons were provoked, each with a status of its row in the table."""
    table = PROTOCOL_DOCUMENT.read_text().partition("## Refusals")[2]
    statuses = {
        reason: {None, *map(int, codes.split(","))}
        for reasons, codes in re.findall(r"^\| (`.*?) \| ([0-9, ]+) \|", table, re.MULTILINE)
        for reason in re.findall(r"`(\w+)`", reasons)
    }
    refusals = record.select_events("refusal")
    for refusal in refusals:
        reason = refusal["reason"]
        if refusal["status"] not in statuses.get(reason, ()) or refusal.get("expected", reason) != reason:
            yield f"the refusal {refusal} is not the documented one"
    is_masked = record.settings["training"]["algorithm"] == "default"
    impossible_reasons = {"non_finite", "norm_exceeded"} if is_masked else {"rejected"}
    # No server sends this one: a client finds it by itself, in the catalog.
    impossible_reasons.add("model_mismatch")
    impossible_reasons |= {"not_leader"} if len(record.logs) == 1 else set()
    for reason in sorted(statuses.keys() - impossible_reasons - {refusal["reason"] for refusal in refusals}):
        yield f"the refusal {reason} was not provoked"


def check_progress(record: Record) -> Iterator[str]:
    """Progress: no stall or crash. After the faults, every real client is merged and gets the final model."""
    yield from map(str, record.select_events("stall"))
    (healed,) = record.select_events("healed")
    finished_banks = set()
    for event in record.select_events("exit"):
        if event["exit_code"] == 0 and event["node"] in record.real_banks and event["time"] > healed["time"]:
            finished_banks.add(event["node"])
        elif event["exit_code"] != -signal.SIGKILL:
            yield str(event)
    run = next(iter(record.runs.values()))
    merged_banks = {bank for commit, bank, _ in run.list_merges() if commit["round"] > healed["round"]}
    finished_banks.update(healed["following_banks"])
    for bank in record.real_banks:
        path = record.get_bundle(bank) / "state" / "model.bin"
        if bank not in merged_banks:
            yield f"{bank} was not merged after round {healed['round']}"
        if bank not in finished_banks or blake3(path.read_bytes()).hexdigest() != run.chain[-1]["model"]:
            yield f"{bank} did not finish with the final model"
    if (export := record.select_events("bank_export")[-1])["exit_code"]:
        yield f"a bank's export failed without a fault: {export['error']}"


def get_sent_peaks(record: Record) -> dict[str, int]:
    """Return the most TCP payload that each bank sent in one window."""
    return _get_peaks(record, record.select_events("bytes"))


def get_admitted_peaks(record: Record) -> dict[str, int]:
    """Return the most payload bytes that were admitted from each bank in one window."""
    return _get_peaks(record, _list_admitted_uploads(record))


def _was_read_after_disk_loss(record: Record, upload: Event) -> bool:
    """Return whether the relay read `upload` after its sender was killed to have its disk replaced."""
    bank, joined_at = upload["bank"], record.select_events("join", connection=upload["connection"])[0]["time"]
    exit_times = (event["time"] for event in record.select_events("exit", node=bank))
    if (killed_at := next((time for time in exit_times if joined_at < time < upload["time"]), None)) is None:
        return False
    later_events = (event for event in record.events if event["time"] > killed_at)
    kinds = (event["kind"] for event in later_events if bank in (event.get("node"), event.get("bank")))
    return next((kind for kind in kinds if kind in ("disk_loss", "join")), None) == "disk_loss"


def _get_peaks(record: Record, events: list[Event]) -> dict[str, int]:
    window_seconds = record.settings["budget"]["window_seconds"] - TIMESTAMP_TOLERANCE_SECONDS
    totals, peaks, start_index = Counter(), Counter(), 0
    for event in events:
        while (oldest := events[start_index])["time"] <= event["time"] - window_seconds:
            totals[oldest["bank"]] -= oldest["size"]
            start_index += 1
        totals[event["bank"]] += event["size"]
        peaks[event["bank"]] = max(peaks[event["bank"]], totals[event["bank"]])
    return dict(sorted(peaks.items()))


def _list_admitted_uploads(record: Record) -> list[Event]:
    return [upload for upload in record.select_events("upload") if upload["answer"] in _ADMITTED_ANSWERS]


def _get_grant_key(event: Event) -> tuple:
    return event["bank"], event["aggregator"], event.get("grant")


def _get_round_key(event: Event) -> tuple[str, int]:
    return event["run"], event["round"]


def _index_assignments(record: Record) -> dict[tuple, Event]:
    return {_get_grant_key(event): event for event in record.select_events("notice", name="Assignment")}


def _list_merged_uploads(record: Record) -> list[tuple[dict, str, list[Event]]]:
    """Return the commit record and the bank of each contribution, and all its uploads for that round."""
    uploads = defaultdict(list)
    for upload in record.select_events("upload"):
        uploads[upload["round"], upload["bank"], upload["body_digest"]].append(upload)
    return [
        (commit, bank, uploads[commit["round"], bank, digest])
        for commit, bank, digest in record.list_merges()
    ]


def _find_holders(uploads: list[Event], parent: dict) -> set[str]:
    """Return the aggregators that got one of `uploads` for the state of `parent`, and did not refuse it."""
    unrefused = [upload for upload in uploads if upload["answer"] in ("accepted", None)]
    return {upload["aggregator"] for upload in unrefused if upload["base"] == parent["state"]}


@cache
def _is_signed(proof: str, context: bytes, authority: x509.Certificate) -> bool:
    statement, encoded_certificate, signature = msgspec.msgpack.decode(bytes.fromhex(proof))
    certificate = x509.load_der_x509_certificate(encoded_certificate)
    try:
        certificate.verify_directly_issued_by(authority)
        certificate.public_key().verify(signature, context + statement, ECDSA(SHA256()))
    except InvalidSignature:
        return False
    return "OU=coordinator" in certificate.subject.rfc4514_string()
