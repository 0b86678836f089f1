"""The checks of a restore of all replicas, of replaced keys and of pinned keys."""

from collections import defaultdict
from collections.abc import Iterator

from benchmarks.independent_check.deployment import ROUNDS
from benchmarks.independent_check.masking_checks import get_context, list_release_requests
from benchmarks.independent_check.record import Record
from benchmarks.independent_check.recorder import Event


def check_restored_rounds(record: Record) -> Iterator[str]:
    """The open round's secret is abandoned, no secret has a second sum in any history, and rounds go on."""
    (restore,), seals = record.select_events("restore"), defaultdict(set)
    for run, context_digest, seal in list_release_requests(record):
        seals[run, context_digest].add(seal)
    yield from (
        f"a round of {run} had two sums requested" for (run, _), item in seals.items() if len(item) > 1
    )
    # The backup's mirror or staged write may have had one more record than its log.
    epoch = record.chain[restore["record_count"] - 1]["epoch"]
    run_record = next(iter(record.runs.values()))
    commit = next(commit for commit in run_record.chain if commit["epoch"] > epoch)
    old_seals = seals[run_record.run, get_context(run_record, commit["round"]).digest.hex()]
    is_retried = commit["attempt"] > ROUNDS["staleness_limit"] and commit.get("seal") not in old_seals
    if commit["contributions"] and not is_retried:
        yield f"round {commit['round']} was open in the backup, and was merged under its old secret"
    yield from (str(event) for event in _list_later_events(record, restore) if event["kind"] == "stall")


def check_restored_reads(record: Record) -> Iterator[str]:
    """A bank that has seen lost rounds does not go back, and revocations since the backup stay in force."""
    (restore,) = record.select_events("restore")
    revoked_names = set(restore["revoked_names"])
    for event in _list_later_events(record, restore):
        is_work = event["kind"] == "upload" or (event["kind"] == "notice" and event["name"] != "Outcome")
        if is_work and event["bank"] == restore["ahead_bank"] and event["round"] < restore["ahead_round"]:
            yield f"{event['bank']} went back from round {restore['ahead_round']} to {event['round']}"
        if event["kind"] == "notice" and revoked_names & {event["bank"], event["aggregator"]}:
            yield f"{event['aggregator']} served {event['bank']} after a revocation and a restore"


def check_pinned_keys(record: Record) -> Iterator[str]:
    """A rekeyed bank is merged only once it is pinned. A bank masks for no coordinator's unpinned key."""
    (restore,), (change,) = record.select_events("restore"), record.select_events("pin_change")
    indices = [commit["index"] for commit, bank, _ in record.list_merges() if bank == change["rekeyed_bank"]]
    if any(restore["record_count"] < index < change["index"] for index in indices):
        yield f"{change['rekeyed_bank']} was merged with another key than the pinned one"
    if max(indices) < change["index"]:
        yield f"{change['rekeyed_bank']} was not merged with its new, pinned key"
    events = [
        event for event in _list_later_events(record, change) if event.get("bank") == change["pinning_bank"]
    ]
    if any(event["kind"] == "upload" for event in events):
        yield f"{change['pinning_bank']} masked an upload for a key that it has not pinned"
    if not any(event.get("name") == "Assignment" for event in events):
        yield f"{change['pinning_bank']} got no assignment to refuse"


def _list_later_events(record: Record, event: Event) -> list[Event]:
    return [item for item in record.events if item["time"] > event["time"]]
