"""The checks of several runs, schedules and versions. They too use no code of the product."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from blake3 import blake3

from benchmarks.independent_check.record import Record
from benchmarks.independent_check.recorder import Event
from benchmarks.independent_check.service import MODEL_NAME, PERIOD_SECONDS

MAX_RUNNING_COUNT, MAX_LISTED_COUNT = 4, 64
MAX_RETRY_SECONDS = 120
# The longest pause, and the 10 s for which a bank lets a cancelled computation go on, with a margin.
_PAUSE_EFFECT_SECONDS = 40
_TIMEOUT_DETAIL = "its computation for round"


def check_submissions(record: Record) -> Iterator[str]:
    """Each submission is one listed run or schedule, however often it was repeated. No run has failed."""
    listing = _merge_listings(record)
    submitted_ids = {event["answer"]["id"] for event in record.select_events("command", name="run submit")}
    listed_ids = {
        entry["id"] for entry in listing["runs"][1:] + listing["schedules"] if not entry.get("schedule")
    }
    if listed_ids != submitted_ids:
        yield f"lost: {submitted_ids - listed_ids}; never acknowledged: {listed_ids - submitted_ids}"
    entries = {entry["id"]: entry for entry in listing["runs"]}
    seeds = {
        event["answer"]["id"]: event["seed"] for event in record.select_events("command", name="run submit")
    }
    for run in list(record.runs.values())[1:]:
        if (entry := entries.get(run.run)) is None:
            yield f"the log has the run {run.run}, which is not listed"
        # Each run of a schedule gets a seed of its own.
        elif not entry["schedule"] and run.spec["training"]["seed"] != seeds.get(run.run):
            yield f"the run {run.run} does not have the submitted settings"
    yield from (f"the run {entry} has failed" for entry in entries.values() if entry["status"] == "failed")


def check_schedules(record: Record) -> Iterator[str]:
    """A schedule starts each period at most once, not early, and none while it is paused or cancelled."""
    listing = _merge_listings(record)
    for schedule in listing["schedules"]:
        runs = [run for run in listing["runs"] if run["schedule"] == schedule["id"]]
        periods = [
            math.floor((run["submit_time"] - schedule["submit_time"]) / PERIOD_SECONDS) for run in runs
        ]
        if len(runs) < 2 or len(set(periods)) < len(runs) or len({run["period"] for run in runs}) < len(runs):
            yield f"the schedule {schedule['id']} started the periods {periods}"
        for stop, resumption in _list_stops(record, schedule["id"]):
            last_run = (resumption or {"answer": schedule})["answer"]["last_run"]
            # A resumed schedule may submit its due run before it answers.
            ids = [None, *(run["id"] for run in runs)]
            if ids.index(last_run) - ids.index(stop["answer"]["last_run"]) > bool(resumption):
                yield f"the schedule {schedule['id']} started a run after `{stop['name']}`"


def check_stopped_runs(record: Record) -> Iterator[str]:
    """After the answer to `pause` or `cancel`, a run commits no round until `resume` is sent."""
    for run in record.runs.values():
        for stop, resumption in _list_stops(record, run.run):
            end_index = resumption["first_index"] if resumption else math.inf
            last_round = stop["answer"]["last_round"]
            for commit in run.chain[0 if last_round is None else last_round + 1 :]:
                if commit["index"] < end_index:
                    yield f"round {commit['round']} of {run.run} was committed after `{stop['name']}`"


def check_concurrency(record: Record) -> Iterator[str]:
    """At most four runs are running, and four did commit rounds in turn."""
    for event in record.select_events("catalog"):
        if sum(run["status"] == "running" for run in event["catalog"]["runs"]) > MAX_RUNNING_COUNT:
            yield f"revision {event['catalog']['revision']} has too many running runs"
    spans = [(run.chain[1]["index"], run.chain[-1]["index"]) for run in record.runs.values() if run.chain[1:]]
    overlap = max(sum(first <= index <= last for first, last in spans) for index, _ in spans)
    if overlap < MAX_RUNNING_COUNT:
        yield f"only {overlap} runs committed rounds at the same time"


def check_one_open_grant(record: Record) -> Iterator[str]:
    """A real client gets no assignment, of any run, before it has answered the previous one."""
    open_runs = {}
    for event in record.events:
        if event.get("bank") in record.real_banks and event["kind"] in ("upload", "decline"):
            open_runs.pop(event["connection"], None)
        elif event.get("bank") in record.real_banks and event.get("name") == "Assignment":
            if event["connection"] in open_runs:
                yield f"{event['bank']} got an assignment beside one of {open_runs[event['connection']]}"
            open_runs[event["connection"]] = event["run"]


def check_approvals(record: Record) -> Iterator[str]:
    """No bank takes part in a run that reads a column in another role, or without `--follow` in any other."""
    unapproved = {event["answer"]["id"] for event in record.select_events("command", is_approved=False)}
    (healed,), provisioned_run = record.select_events("healed"), record.chain[0]["spec_id"]
    for event in record.select_events("enroll") + record.select_events("upload"):
        is_bound = event["bank"] in record.real_banks and event["bank"] not in healed["following_banks"]
        if event["run"] in unapproved or (is_bound and event["run"] != provisioned_run):
            yield f"{event['bank']} took part in {event['run']}"
    if not unapproved & {
        event["run"] for event in record.select_events("run_refusal", cause="awaiting_approval")
    }:
        yield "no bank refused an unapproved run"


def check_run_failures(record: Record) -> Iterator[str]:
    """No following bank refuses or fails a run that it has approved."""
    unapproved = {event["answer"]["id"] for event in record.select_events("command", is_approved=False)}
    (healed,) = record.select_events("healed")
    for event in record.select_events("run_refusal"):
        if event["run"] in unapproved or event["bank"] not in healed["following_banks"]:
            continue
        # Only a computation that a pause has delayed may fail a run. The bank must then try again.
        is_delayed = event["detail"].startswith(_TIMEOUT_DETAIL) and _was_paused_before(record, event)
        enrollments = record.select_events("enroll", bank=event["bank"], run=event["run"])
        last_time = max((item["time"] for item in record.select_events("disks", run=event["run"])), default=0)
        has_returned = any(item["time"] > event["time"] for item in enrollments)
        if (
            event["cause"] != "failed"
            or not is_delayed
            or not (has_returned or last_time < event["time"] + MAX_RETRY_SECONDS)
        ):
            yield f"{event['bank']} refused {event['run']}: {event['detail']}"


def check_catalogs(record: Record) -> Iterator[str]:
    """A revision has one content and never falls on a connection. Its blobs and versions are committed."""
    contents, revisions = {}, Counter()
    for event in record.select_events("catalog"):
        catalog, revision = event["catalog"], event["catalog"]["revision"]
        if contents.setdefault(revision, catalog) != catalog or revision < revisions[event["connection"]]:
            yield f"{event['bank']} got another or an earlier revision {revision}"
        revisions[event["connection"]] = revision
    committed = {
        (run.run, commit["round"], commit["model"], blake3(run.chain[0]["spec"].encode()).hexdigest())
        for run in record.runs.values()
        for commit in run.chain
        if commit["model"]
    }
    identities = {}
    for model in (model for catalog in contents.values() for model in catalog["models"]):
        for version in model["versions"]:
            identity = tuple(version[key] for key in ("run", "round", "model_digest", "spec_digest"))
            if (
                identity not in committed
                or identities.setdefault((model["name"], version["number"]), identity) != identity
            ):
                yield f"version {version['number']} of {model['name']} is not one committed model"
    for event in record.select_events("blob", error=None):
        if event["blobs"] != [event["digest"]]:
            yield f"{event['bank']} got {event['blobs']} for the blob {event['digest']}"


def check_current_exports(record: Record) -> Iterator[str]:
    """`current` is always a whole export of a version that was current. A rollback restores its tensors."""
    announced, tensors, exports = defaultdict(set), {}, defaultdict(list)
    for event in record.events:
        if event["kind"] == "catalog":
            for model in event["catalog"]["models"]:
                announced[event["bank"], model["name"]].add(_get_current_run(model, "run"))
        elif event["kind"] == "export":
            key, run = (event["bank"], event["name"]), event["exported_run"]
            exports[key].append(run)
            if not event["tensors"] or run not in announced[key]:
                yield f"the current export of {key} is torn, or of {run}, which was not current"
            elif (
                tensors.setdefault((event["bank"], run, event["exported_round"]), event["tensors"])
                != event["tensors"]
            ):
                yield f"{event['bank']} has two different exports of {run}"
    (healed,) = record.select_events("healed")
    for model in _get_final_answer(record, "model list")["models"]:
        for bank in healed["following_banks"]:
            if exports[bank, model["name"]][-1:] != [_get_current_run(model, "run_id")]:
                yield f"{bank} did not end with the current version of {model['name']}"
    # With `--service` the operator pauses a run, and must reach its rollback. `--trees` has neither.
    needs_rollback = any(
        record.select_events("command", name=name) for name in ("run pause", "model rollback")
    )
    if needs_rollback and all(
        len(set(runs)) == len(runs) for (_, name), runs in exports.items() if name == MODEL_NAME
    ):
        yield "no bank returned to an earlier version"


def check_trees(record: Record) -> Iterator[str]:
    """A run published an interim version, grew trees under faults, and weighted them."""
    fault_times = [event["time"] for event in record.select_events("fault")]
    for run in record.runs.values():
        interim_round = next((commit["round"] for commit in run.chain if commit["model"]), math.inf)
        times = [event["time"] for event in run.select_events("disks") if event["round"] > interim_round]
        has_faults = times and any(times[0] < time < times[-1] for time in fault_times)
        if has_faults and "evaluation_tree_weight" in run.chain[-1]["metrics"]:
            return
    yield "no run grew trees under faults"


def _was_paused_before(record: Record, event: Event) -> bool:
    return any(
        0 < event["time"] - fault["time"] < _PAUSE_EFFECT_SECONDS
        for fault in record.select_events("fault")
        if fault["name"] == "coordinator pause_all_banks"
        or (fault["node"] == event["bank"] and fault["name"] in ("bank pause", "bank slow_processor"))
    )


def _get_current_run(model: dict, key: str) -> str:
    return next(version[key] for version in model["versions"] if version["number"] == model["current"])


def _merge_listings(record: Record) -> dict:
    """Return the last answer to `run list`, with the ended runs that only earlier answers have."""
    *earlier_answers, last = (event["answer"] for event in record.select_events("command", name="run list"))
    runs = {run["id"]: run for answer in earlier_answers for run in answer["runs"] if run["end_time"]}
    is_full, listed_ids = len(last["runs"]) > MAX_LISTED_COUNT, {run["id"] for run in last["runs"]}
    dropped_runs = [run for run in runs.values() if is_full and run["id"] not in listed_ids]
    return last | {"runs": sorted(last["runs"] + dropped_runs, key=lambda run: run["sequence"])}


def _get_final_answer(record: Record, name: str) -> dict:
    return record.select_events("command", name=name)[-1]["answer"]


def _list_stops(record: Record, entry_id: str) -> Iterator[tuple[Event, Event | None]]:
    """Yield each `pause` or `cancel` of the run or schedule `entry_id`, with the next `resume` if any."""
    commands = [event for event in record.select_events("command") if event["answer"].get("id") == entry_id]
    for index, command in enumerate(commands):
        if command["name"] in ("run pause", "run cancel"):
            yield command, next((later for later in commands[index:] if later["name"] == "run resume"), None)
