"""Each check yields the counterexamples to one property. None uses the decision logic of the cores."""

from collections import Counter, defaultdict
from itertools import combinations, pairwise

from fallowmere.hashing import compute_digest
from fallowmere.masking.keys import decode_masking
from fallowmere.protocol.records import compute_record_digest
from tests.simulation.history import decode_value, merge_state


def check_durability(history, policy):
    for parent, record in _pair_records(history):
        if (record.round, record.parent) != (parent.round + 1, compute_record_digest(parent)):
            yield f"a record of round {record.round} follows round {parent.round} of another chain"


def check_at_most_once(history, policy):
    for parent, record in _pair_records(history):
        computations = [history.computations[entry.digest] for entry in record.contributions]
        if len({computation.bank for computation in computations}) < len(computations):
            yield f"round {record.round} merged a bank twice"
        for computation in computations:
            if (computation.round, computation.base) != (record.round, parent.state):
                yield f"round {record.round} merged a payload for round {computation.round}"
        if record.state != compute_digest(
            merge_state(record.round, parent.state, sum(entry.value for entry in computations))
        ):
            yield f"the state of round {record.round} is not the merge of its contributions"
    yield from _check_staleness(history, policy)
    yield from _check_single_payload(history, policy)
    yield from _check_private_states(history)


def check_committed_reads(history, policy):
    commit_times = {(commit.record.round, commit.record.state): commit.time for commit in history.commits}
    highest_rounds = Counter()
    for read in history.reads:
        if commit_times.get((read.round, read.state), read.time + 1) > read.time:
            yield f"{read.bank} received a state of round {read.round} that was not committed"
        if read.round < highest_rounds[read.bank]:
            yield f"{read.bank} received round {read.round} after round {highest_rounds[read.bank]}"
        highest_rounds[read.bank] = read.round


def check_quorum(history, policy):
    for parent, record in _pair_records(history):
        bank_count = len({entry.bank for entry in record.contributions})
        # `check_no_empty_round` says when a masked round may be committed without any contribution.
        is_empty = bank_count == 0 and record.is_skipped and parent.layout.is_masked
        if bank_count < (quorum := history.quorums.get(record.epoch, policy.quorum)) and not is_empty:
            yield f"round {record.round} merged {bank_count} banks; the quorum is {quorum}"


def check_budget(history, policy):
    """Bound all that honest banks send, and the payload bytes that aggregators admit from any bank."""
    for transfers in (history.transmissions, history.uploads):
        windows = defaultdict(list)
        for transfer in transfers:
            start = transfer.time - policy.window_seconds
            window = [earlier for earlier in windows[transfer.bank] if earlier.time > start] + [transfer]
            windows[transfer.bank] = window
            if (total := sum(entry.byte_count for entry in window)) > policy.budget_bytes:
                yield f"{transfer.bank} sent {total} bytes in the window that ends at {transfer.time:.3f}"
    durable_grants = {
        (grant.bank, grant.sequence) for entry in history.entries.values() for grant in entry.grants
    }
    for grant, use_count in Counter((upload.bank, upload.grant) for upload in history.uploads).items():
        if use_count > 1 or grant not in durable_grants:
            yield f"grant {grant} admitted {use_count} uploads; recorded: {grant in durable_grants}"


def check_revocation(history, policy):
    holders = defaultdict(list)
    for acceptance in history.acceptances:
        holders[acceptance.digest].append(acceptance.aggregator)
    for time, record in history.commits:
        revoked = {name for name, revoked_at in history.revocation_times.items() if revoked_at < time}
        for entry in record.contributions:
            if entry.bank in revoked or revoked.issuperset(holders[entry.digest]):
                yield f"round {record.round} merged {entry.bank} after the revocation of {sorted(revoked)}"


def check_isolation(history, policy):
    for _, record in _pair_records(history):
        for entry in record.contributions:
            if (run := history.computations[entry.digest].run) != record.spec_id:
                yield f"round {record.round} merged a payload of run {run}"
    granted = {(grant.bank, grant.sequence) for entry in history.entries.values() for grant in entry.grants}
    for upload in history.uploads:
        if (upload.bank, upload.grant) not in granted:
            yield f"{upload.bank} uploaded under grant {upload.grant}, which is not of this run"


def check_one_sum(history, policy):
    """One set of masks is ever added for a round. It has the quorum, and is what the round merges."""
    released = {}
    for release in history.releases:
        if released.setdefault(release.round, release) != release:
            yield f"the masks of round {release.round} were released for two sets of payloads"
        if len(release.banks) < policy.quorum:
            yield f"the masks of {len(release.banks)} banks were released; the quorum is {policy.quorum}"
    for parent, record in _pair_records(history):
        banks = {entry.bank for entry in record.contributions}
        if (
            parent.layout.is_masked
            and banks
            and (record.round not in released or released[record.round].banks != banks)
        ):
            yield f"round {record.round} merged other banks than those whose masks were released"


def check_verification(history, policy):
    for _, record in _pair_records(history):
        for computation in (history.computations[entry.digest] for entry in record.contributions):
            if computation.is_oversized:
                yield f"round {record.round} merged a payload of {computation.bank} above the norm limit"
            if len(record.contributions) < computation.min_bank_count:
                yield f"round {record.round} has fewer banks than {computation.bank} demands"
    honest_banks = {transmission.bank for transmission in history.transmissions}
    for entry in history.entries.values():
        for attempt in entry.open_attempts:
            if banks := (honest_banks - history.unpinned_banks) & attempt.rejections.keys():
                yield f"round {attempt.round} rejected the honest {min(banks)}: {attempt.rejections}"


def check_no_empty_round(history, policy):
    """A round has a sum, unless its layout is too small for a new cohort or its seal cannot be completed.

    A seal is void after an operator's change, if a replica had yet to announce its key, or with an old disk
    at one replica and a new history id. The id alone is the product's claim. A backup may lack a seal.
    """
    announced_names = set()
    for (_, parent), (time, record) in pairwise(history.commits):
        holders = decode_masking(parent.masking).holders if parent.masking else ()
        keyless_names = {holder.name for holder in holders if not holder.public_key}
        announced_names |= {holder.name for holder in holders} - keyless_names
        has_old_disk = any(restore_time < time for restore_time in history.replica_restore_times)
        is_recovered = has_old_disk and (record.run_id, record.round) in history.recovered_rounds
        changes = {kind for kind, change_time in history.change_times.items() if change_time < time}
        has_void_seal = (record.run_id, record.round) in history.sealed_rounds and (
            is_recovered or changes or keyless_names - announced_names
        )
        has_small_layout = "cohort" in changes and parent.layout != record.layout
        # A backup may have a round 0 of which no leader had learned.
        is_restored = (record.run_id, record.round) in history.recovered_rounds and (
            (record.run_id, record.round) in history.restored_rounds
            or (record.round == 1 and any(item < time for item in history.backup_restore_times))
        )
        if not (record.contributions or has_void_seal or has_small_layout or is_restored):
            yield f"round {record.round} has no sum"


def check_secrets(history, policy):
    for time, record in history.commits:
        if time > history.discarded_secrets.get(record.run_id, time):
            yield f"round {record.round} follows the deletion of the run's secret"


def check_stops(history, policy):
    for stop in history.stops:
        for time, record in history.commits:
            if stop.start_time < time < stop.end_time:
                yield f"round {record.round} was committed after the {stop.event} had returned"


def check_attempts(history, policy):
    """No pause or failover makes a stale payload fresh again."""
    positions = [(entry.round, entry.attempt) for _, entry in sorted(history.entries.items())]
    for earlier, later in pairwise(positions):
        if later < earlier:
            yield f"the round and attempt {later} follow {earlier}"


def check_single_upload(history, policy):
    for (bank, round_number), count in Counter(
        (entry.bank, entry.round) for entry in history.uploads
    ).items():
        if count > 1:
            yield f"{bank} uploaded {count} times for round {round_number}"


def check_no_abort(history, policy):
    return (
        f"an attempt at round {entry.round} was aborted"
        for entry in history.entries.values()
        if entry.attempt
    )


# These get the history of all runs, and `PROMISES` that of one.
DEPLOYMENT_PROMISES = {"budget": check_budget}
PROMISES = {
    "durability": check_durability,
    "at_most_once": check_at_most_once,
    "committed_reads": check_committed_reads,
    "quorum": check_quorum,
    "revocation": check_revocation,
    "isolation": check_isolation,
    "one_sum": check_one_sum,
    "verification": check_verification,
    "secrets": check_secrets,
    "stops": check_stops,
    "attempts": check_attempts,
    "availability": check_no_empty_round,
}


def _pair_records(history):
    return pairwise(commit.record for commit in history.commits)


def _check_staleness(history, policy):
    """Take attempts from the durable ledger entries, not from what the commit record claims."""
    final_attempts = {entry.round: entry.attempt for _, entry in sorted(history.entries.items())}
    for _, record in _pair_records(history):
        for entry in record.contributions:
            age = final_attempts.get(record.round, 0) - history.computations[entry.digest].attempt
            if age > policy.staleness_limit:
                yield f"round {record.round} merged a payload that was {age} attempts old"


def _check_single_payload(history, policy):
    """No two payloads of an honest bank for one round can be merged at the same time."""
    groups = defaultdict(list)
    for acceptance in history.acceptances:
        computation = history.computations[acceptance.digest]
        groups[computation.bank, computation.run, computation.round].append((acceptance, computation.attempt))
    honest_banks = {transmission.bank for transmission in history.transmissions}
    for (bank, run, round_number), group in groups.items():
        for (first, first_attempt), (second, second_attempt) in combinations(group, 2):
            loss_times = (
                *history.crash_times.get(first.aggregator, ()),
                *history.discard_times.get((first.aggregator, run), ()),
            )
            is_lost = any(first.time <= time <= second.time for time in loss_times)
            is_stale = abs(second_attempt - first_attempt) > policy.staleness_limit
            if bank in honest_banks and first.digest != second.digest and not is_lost and not is_stale:
                yield f"two payloads of {bank} were accepted for round {round_number}"


def _check_private_states(history):
    for (bank, _), private_state in history.private_states.items():
        payloads = private_state or b""
        applied = [decode_value(payloads[start : start + 16]) for start in range(0, len(payloads), 16)]
        merged = [
            history.computations[entry.digest].value
            for commit in history.commits
            for entry in commit.record.contributions
            if entry.bank == bank and not commit.record.metrics["skipped"]
        ]
        # A schedule that ends early can leave the bank without the outcome of its latest payload.
        is_complete = applied in (merged, merged[:-1])
        is_subsequence = applied == [value for value in merged if value in applied]
        if not (is_subsequence if bank in history.restored_banks else is_complete):
            yield f"{bank} advanced its private state {len(applied)} times for {len(merged)} merged payloads"
