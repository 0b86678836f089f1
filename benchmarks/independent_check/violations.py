"""For each check, changes to a copy of the real record, each of which the check must report."""

from collections.abc import Callable

from benchmarks.independent_check import checks, replay
from benchmarks.independent_check.deployment import AGGREGATORS, BUDGET, COORDINATORS, ROUNDS
from benchmarks.independent_check.record import Record

Plant = Callable[[Record], object]

_UNKNOWN_DIGEST = "0" * 64


def _change_event(kind: str, **fields) -> Plant:
    return lambda record: record.select_events(kind)[-1].update(fields)


def _change_uploads(**fields) -> Plant:
    return lambda record: [upload.update(fields) for upload in record.select_events("upload", round=3)]


def _change_commit(change: Callable[[dict], object]) -> Plant:
    """Change an early update that was applied: the state of a skipped round does not depend on its sum."""
    return lambda record: change(next(commit for commit in record.chain[3:] if "is_applied" not in commit))


def _repeat_upload(**fields) -> Plant:
    def repeat_upload(record: Record) -> None:
        uploads = record.select_events("upload", bank=record.real_banks[0], answer="accepted")
        record.events.append(uploads[-1] | fields)

    return repeat_upload


def _revoke_from_start(name: str | None) -> Plant:
    return lambda record: record.revoked_rounds.update({name or record.real_banks[0]: 0})


def _exceed_budget(record: Record) -> None:
    event = record.select_events("bytes")[-1]
    record.events.append(event | {"bank": record.real_banks[0], "size": BUDGET["limit_bytes"] + 1})


def _serve_old_round_after_wipe(record: Record) -> None:
    notice = record.select_events("notice", bank=record.real_banks[0], name="Assignment")[0]
    record.events += [notice | {"kind": "join", "highest_round": 0}, notice]


def _answer_forgery(record: Record) -> None:
    record.events += [
        notice | {"kind": "upload"} for notice in record.select_events("notice", is_forged=True)
    ]


def _leak_file(pattern: str) -> Plant:
    return lambda record: record.server_paths.insert(0, next(record.directory.glob(pattern)))


def _remove_stale_refusals(record: Record) -> None:
    record.events = [event for event in record.events if event.get("reason") != "stale"]


_merge_twice = _change_commit(lambda commit: commit["contributions"].append(commit["contributions"][0]))
_skip_round = _change_commit(lambda commit: commit.update(is_applied=False))

PLANTED_VIOLATIONS: dict[Callable, list[Plant]] = {
    checks.check_stored_before_served: [
        _change_event("disks", copy_count=1, damaged_count=0),
        _change_event("disks", is_logged=False, damaged_count=0),
    ],
    checks.check_one_history: [lambda record: record.logs[COORDINATORS[0]].pop(2)],
    replay.check_exports: [_merge_twice],
    checks.check_merged_payloads: [_change_uploads(answer="stale"), _change_uploads(base=_UNKNOWN_DIGEST)],
    replay.check_recomputed_states: [_merge_twice, _skip_round],
    checks.check_staleness: [_change_uploads(attempt=-ROUNDS["staleness_limit"] - 1)],
    checks.check_outcomes: [_change_event("notice", tags=["0" * 16]), _skip_round],
    checks.check_one_payload_per_round: [_repeat_upload(digest=_UNKNOWN_DIGEST)],
    checks.check_private_states: [_skip_round, _repeat_upload(private_state=None)],
    checks.check_committed_reads: [
        _change_event("notice", state=_UNKNOWN_DIGEST),
        _change_event("notice", blobs=[_UNKNOWN_DIGEST]),
    ],
    checks.check_monotonic_rounds: [_repeat_upload(round=1), _serve_old_round_after_wipe],
    checks.check_catch_ups: [
        lambda record: [join.update(is_caught_up=True) for join in record.select_events("join")]
    ],
    checks.check_signatures: [
        _answer_forgery,
        lambda record: [notice.update(is_forged=False) for notice in record.select_events("notice")],
    ],
    checks.check_quorum: [
        _change_commit(
            lambda commit: commit.update(contributions=commit["contributions"][: ROUNDS["quorum"] - 1])
        ),
        _change_uploads(is_abstention=True),
    ],
    checks.check_sent_bytes: [_exceed_budget],
    checks.check_admitted_bytes: [_repeat_upload(size=BUDGET["limit_bytes"] + 1)],
    checks.check_single_use_grants: [_repeat_upload(), _repeat_upload(grant=0)],
    checks.check_revoked_contributions: [_revoke_from_start(None), _revoke_from_start(AGGREGATORS[1])],
    checks.check_revoked_reads: [_revoke_from_start(None), _revoke_from_start(COORDINATORS[0])],
    checks.check_privacy: [
        _leak_file("consortium/bundles/*/category.key"),
        _leak_file("data/*/train.parquet"),
    ],
    checks.check_refusals: [_change_event("refusal", status=500), _remove_stale_refusals],
    checks.check_progress: [
        _change_event("healed", round=ROUNDS["count"]),
        _change_event("exit", exit_code=1),
    ],
}
