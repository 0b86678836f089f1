"""For each check, changes to a copy of the real record, each of which the check must report."""

from collections.abc import Callable

import msgspec

from benchmarks.independent_check import checks, masking_checks, replay, restore_checks, service_checks
from benchmarks.independent_check.deployment import AGGREGATORS, ROUNDS, TREE_BUDGET
from benchmarks.independent_check.record import Record
from benchmarks.independent_check.unmasking import compute_mask

Plant = Callable[[Record], object]

_UNKNOWN_DIGEST = "0" * 64
_UNKNOWN_RUN = "0" * 16


def _change_event(kind: str, **fields) -> Plant:
    return lambda record: record.select_events(kind)[-1].update(fields)


def _change_uploads(**fields) -> Plant:
    """Change the uploads of the third round that has recorded merges."""

    def change_uploads(record: Record) -> None:
        round_number = sorted({commit["round"] for commit, _, _ in record.list_merges()})[2]
        for upload in record.select_events("upload", round=round_number):
            upload.update(fields)

    return change_uploads


def _change_commit(change: Callable[[dict], object]) -> Plant:
    """Change an early update that was applied: the state of a skipped round does not depend on its sum."""
    return lambda record: change(next(commit for commit in record.chain[3:] if "is_applied" not in commit))


def _repeat_upload(**fields) -> Plant:
    def repeat_upload(record: Record) -> None:
        uploads = record.select_events("upload", bank=record.real_banks[0], answer="accepted")
        record.events.append(uploads[-1] | fields)

    return repeat_upload


def _merge_below_quorum(record: Record) -> None:
    count = record.settings["rounds"]["quorum"] - 1
    _change_commit(lambda commit: commit.update(contributions=commit["contributions"][:count]))(record)


def _forget_stored_payloads(record: Record) -> None:
    for upload in record.select_events("upload", round=1):
        upload["stored_digest"] = None


def _revoke_from_start(name: str | None) -> Plant:
    return lambda record: record.revoked_indices.update({name or record.real_banks[0]: 0})


def _exceed_budget(record: Record) -> None:
    event, size = record.select_events("bytes")[-1], record.settings["budget"]["limit_bytes"] + 1
    record.events.append(event | {"bank": record.real_banks[0], "size": size})


def _serve_old_round_after_wipe(record: Record) -> None:
    notice = record.select_events("notice", bank=record.real_banks[0], name="Assignment")[0]
    record.events += [notice | {"kind": "enroll", "highest_round": 0}, notice]


def _answer_forgery(record: Record) -> None:
    record.events += [
        notice | {"kind": "upload"} for notice in record.select_events("notice", is_forged=True)
    ]


def _leak_file(pattern: str) -> Plant:
    return lambda record: record.server_paths.insert(0, next(record.directory.glob(pattern)))


def _remove_stale_refusals(record: Record) -> None:
    record.events = [event for event in record.events if event.get("reason") != "stale"]


def _leak_upload(is_mask: bool) -> Plant:
    """Store the values of one upload, or its mask, at an odd offset of a server's file."""

    def leak_upload(record: Record) -> None:
        run = next(iter(record.runs.values()))
        upload = run.select_events("upload", bank=record.real_banks[0], answer="accepted")[0]
        context = masking_checks.get_context(run, upload["round"])
        share = compute_mask(context, masking_checks.list_seeds(run, upload))
        if not is_mask:
            payload = (record.directory / "payloads" / upload["digest"]).read_bytes()
            share.add_share(context.layout.parse_payload(payload).share)
        (path := record.directory / "leak").write_bytes(b"abc" + context.layout.sum_format.pack_share(share))
        record.server_paths[:] = [path]

    return leak_upload


def _send_plain_bytes(record: Record) -> None:
    upload = record.select_events("upload", bank=record.real_banks[0], answer="accepted")[-1]
    (record.directory / "payloads" / _UNKNOWN_DIGEST).write_bytes(bytes(upload["size"]))
    upload["body_digest"] = _UNKNOWN_DIGEST


def _request_second_sum(record: Record) -> None:
    run = next(iter(record.runs.values()))
    reference = {"run": run.run, "run_id": "0", "context_digest": masking_checks.get_context(run, 1).digest}
    (path := record.directory / "coordinator-8 to coordinator-9").write_bytes(
        b"".join(
            msgspec.msgpack.encode({"round": reference, "release": {"seal_digest": bytes([value]) * 32}})
            for value in (0, 1)
        )
    )
    record.server_paths.append(path)


def _serve_from_minority(record: Record) -> None:
    record.select_events("disks")[-1].update(copy_count=len(record.logs) // 2, damaged_count=0)


def _change_answer(name: str, change: Callable[[dict], object]) -> Plant:
    return lambda record: change(record.select_events("command", name=name)[-1]["answer"])


def _change_catalog(change: Callable[[dict], object]) -> Plant:
    return lambda record: change(record.select_events("catalog")[-1]["catalog"])


def _serve_old_catalog(record: Record) -> None:
    first, *_, last = record.select_events("catalog")
    record.events.append(last | {"catalog": first["catalog"]})


def _repeat_period(listing: dict) -> None:
    listing["runs"].append(next(run for run in listing["runs"] if run["schedule"]))


def _ignore_stop(name: str) -> Plant:
    return lambda record: [
        event["answer"].update(last_round=None) for event in record.select_events("command", name=name)
    ]


def _repeat_assignment(record: Record) -> None:
    record.events += 2 * record.select_events("notice", bank=record.real_banks[0], name="Assignment")[-1:]


def _enroll_unapproved(record: Record) -> None:
    record.select_events("enroll")[-1]["run"] = record.select_events("command", is_approved=False)[0][
        "answer"
    ]["id"]


def _abandon_run(record: Record) -> None:
    fields = {"bank": record.real_banks[0], "run": record.chain[0]["spec_id"]}
    record.events = [event for event in record.events if event["kind"] != "enroll"]
    record.events.append({"kind": "run_refusal", "time": 0, "cause": "failed", "detail": "planted", **fields})


def _fail_run_and_return(record: Record) -> None:
    enrollment = record.select_events("enroll", bank=record.real_banks[0], run=record.chain[0]["spec_id"])[-1]
    fields = {
        "kind": "run_refusal",
        "time": enrollment["time"] - 1,
        "cause": "failed",
        "detail": "ValueError",
    }
    record.events.append(enrollment | fields)


def _serve_after_restore(get_bank: Callable[[Record], str], kind: str = "notice") -> Plant:
    def serve_bank(record: Record) -> None:
        notice = record.select_events("notice", name="Assignment")[-1]
        record.events.append(notice | {"kind": kind, "bank": get_bank(record)})

    return serve_bank


def _merge_open_round(record: Record) -> None:
    for commit in next(iter(record.runs.values())).chain:
        commit["contributions"] = commit["contributions"] or [["planted", _UNKNOWN_DIGEST, 0]]
        commit["attempt"] = 0


def _drop_tree_weights(record: Record) -> None:
    for run in record.runs.values():
        run.chain[-1]["metrics"].pop("evaluation_tree_weight", None)


def _repeat_export(**fields) -> Plant:
    return lambda record: record.events.append(record.select_events("export")[-1] | fields)


_merge_twice = _change_commit(lambda commit: commit["contributions"].append(commit["contributions"][0]))
_skip_round = _change_commit(lambda commit: commit.update(is_applied=False))

# Each of these is applied to every run, and its violations are planted in the provisioned one.
RUN_CHECKS: dict[Callable, list[Plant]] = {
    replay.check_exports: [_merge_twice],
    checks.check_merged_payloads: [_change_uploads(answer="stale"), _change_uploads(base=_UNKNOWN_DIGEST)],
    replay.check_recomputed_states: [_merge_twice, _skip_round],
    checks.check_staleness: [_change_uploads(attempt=-ROUNDS["staleness_limit"] - 1)],
    checks.check_outcomes: [_change_event("notice", tags=["0" * 16]), _skip_round],
    checks.check_one_payload_per_round: [_repeat_upload(digest=_UNKNOWN_DIGEST)],
    checks.check_private_states: [_skip_round, _repeat_upload(private_state=None), _forget_stored_payloads],
    checks.check_committed_reads: [
        _change_event("notice", state=_UNKNOWN_DIGEST),
        _change_event("notice", blobs=[_UNKNOWN_DIGEST]),
        _change_event("notice", signed_run=_UNKNOWN_RUN),
    ],
    checks.check_monotonic_rounds: [_repeat_upload(round=1), _serve_old_round_after_wipe],
    checks.check_quorum: [
        _merge_below_quorum,
        _change_uploads(is_abstention=True),
    ],
    checks.check_revoked_contributions: [_revoke_from_start(None), _revoke_from_start(AGGREGATORS[1])],
}
MASKED_RUN_CHECKS: dict[Callable, list[Plant]] = {
    masking_checks.check_uploads_are_masked: [_repeat_upload(envelope=""), _send_plain_bytes],
    masking_checks.check_hostile_uploads: [
        lambda record: _change_event("hostile_upload", digest=record.list_merges()[0][2])(record)
    ],
}

DEPLOYMENT_CHECKS: dict[Callable, list[Plant]] = {
    checks.check_stored_before_served: [
        _serve_from_minority,
        _change_event("disks", is_logged=False, damaged_count=0),
    ],
    checks.check_one_history: [
        lambda record: record.logs[min(record.logs)].pop(2),
        _change_commit(lambda commit: commit.update(parent=_UNKNOWN_DIGEST)),
        _change_commit(lambda commit: commit.update(log_parent=_UNKNOWN_DIGEST)),
    ],
    checks.check_catch_ups: [
        lambda record: [event.update(is_caught_up=True) for event in record.select_events("enroll")],
        lambda record: [event.update(has_charges=True) for event in record.select_events("join")],
    ],
    checks.check_signatures: [
        _answer_forgery,
        lambda record: [notice.update(is_forged=False) for notice in record.select_events("notice")],
        lambda record: record.select_events("catalog")[0].update(
            proof=record.select_events("notice")[0]["proof"]
        ),
    ],
    checks.check_sent_bytes: [_exceed_budget],
    checks.check_admitted_bytes: [_repeat_upload(size=TREE_BUDGET["limit_bytes"] + 1)],
    checks.check_single_use_grants: [
        _repeat_upload(),
        _repeat_upload(grant=0),
        _change_uploads(run=_UNKNOWN_RUN),
    ],
    checks.check_revoked_reads: [_revoke_from_start(None), _revoke_from_start("coordinator-1")],
    checks.check_privacy: [
        _leak_file("consortium/bundles/*/category.key"),
        _leak_file("data/*/train.parquet"),
    ],
    checks.check_refusals: [_change_event("refusal", status=500), _remove_stale_refusals],
    checks.check_progress: [
        _change_event("healed", round=ROUNDS["count"]),
        _change_event("exit", exit_code=1),
    ],
    service_checks.check_one_open_grant: [_repeat_assignment],
    service_checks.check_catalogs: [
        _serve_old_catalog,
        _change_catalog(
            lambda catalog: catalog["models"][0]["versions"][0].update(model_digest=_UNKNOWN_DIGEST)
        ),
    ],
}
MASKED_DEPLOYMENT_CHECKS: dict[Callable, list[Plant]] = {
    masking_checks.check_no_plain_upload: [_leak_upload(is_mask=False), _leak_upload(is_mask=True)],
    masking_checks.check_one_sum: [_request_second_sum],
    masking_checks.check_worker_faults: [],
}
SERVICE_CHECKS: dict[Callable, list[Plant]] = {
    service_checks.check_submissions: [
        _change_answer("run submit", lambda answer: answer.update(id=_UNKNOWN_RUN)),
        _change_answer("run list", lambda answer: answer["runs"][-1].update(status="failed")),
    ],
    service_checks.check_schedules: [_change_answer("run list", _repeat_period)],
    service_checks.check_stopped_runs: [_ignore_stop("run pause"), _ignore_stop("run cancel")],
    service_checks.check_concurrency: [
        _change_catalog(lambda catalog: catalog["runs"].extend(5 * [{"status": "running"}]))
    ],
    service_checks.check_approvals: [_enroll_unapproved],
    service_checks.check_run_failures: [_abandon_run, _fail_run_and_return],
    service_checks.check_current_exports: [
        _repeat_export(tensors=None),
        _repeat_export(tensors=_UNKNOWN_DIGEST),
        _repeat_export(exported_run=_UNKNOWN_RUN),
    ],
}
TREE_CHECKS: dict[Callable, list[Plant]] = {
    service_checks.check_trees: [_drop_tree_weights],
    **{
        check: SERVICE_CHECKS[check]
        for check in (
            service_checks.check_submissions,
            service_checks.check_run_failures,
            service_checks.check_current_exports,
        )
    },
}
# These get the restored history. So do the checks of the provisioned run, without planted violations.
RESTORE_CHECKS: dict[Callable, list[Plant]] = {
    restore_checks.check_restored_rounds: [_request_second_sum, _merge_open_round],
    restore_checks.check_restored_reads: [
        _serve_after_restore(lambda record: record.select_events("restore")[0]["ahead_bank"]),
        _serve_after_restore(lambda record: record.select_events("restore")[0]["revoked_names"][0]),
    ],
    restore_checks.check_pinned_keys: [
        _change_event("pin_change", index=ROUNDS["count"]),
        _serve_after_restore(lambda record: record.select_events("pin_change")[0]["pinning_bank"], "upload"),
    ],
    checks.check_one_history: [],
    checks.check_sent_bytes: [],
    checks.check_signatures: [],
    checks.check_single_use_grants: [],
}
