"""Observes a local run through its directory, while its servers do not run."""

import time
from collections import Counter, defaultdict
from dataclasses import replace
from pathlib import Path

import msgspec

from fallowmere.config import OPERATOR_NAME, RunConfig, load_run
from fallowmere.errors import InputError
from fallowmere.events import read_events
from fallowmere.files import is_directory_locked
from fallowmere.monitoring.history import History
from fallowmere.monitoring.observation import Observation, RunResult, describe_run
from fallowmere.monitoring.servers import ServerHealth
from fallowmere.plurals import format_count
from fallowmere.protocol.window import SlidingWindow
from fallowmere.provisioning.bundles import read_revoked_names
from fallowmere.provisioning.provision import get_bundle_directory
from fallowmere.replication.commit_log import COMMIT_FILE_NAME
from fallowmere.replication.stored_history import read_stored_history
from fallowmere.run_layout import RunLayout
from fallowmere.runs.streams import choose_run, name_streams
from fallowmere.transport.identity import Role
from fallowmere.transport.refusal_counts import RefusalsByPeer


def get_modification_time(path: Path) -> float:
    """Return when `path` was last written, or 0 if it does not exist."""
    try:
        return path.stat().st_mtime
    except FileNotFoundError:
        return 0.0


class StoredRun:
    """Reads a RUN_DIR, and reads it again only after it has changed."""

    def __init__(self, layout: RunLayout, run_prefix: str | None = None) -> None:
        self._run_prefix = run_prefix
        self.layout = layout
        self._modification_times: list[float] = []
        self._observation: Observation | None = None

    def read_observation(self) -> Observation:
        """Return what the directory holds now."""
        layout, now = self.layout, time.time()
        logs = sorted(layout.get_role_directory(Role.COORDINATOR).glob(f"*/{COMMIT_FILE_NAME}"))
        times = [get_modification_time(path) for path in (layout.config_path, layout.summary_path, *logs)]
        if self._observation is None or times != self._modification_times:
            self._observation, self._modification_times = _read_directory(layout, self._run_prefix), times
        # Each launch writes the configuration.
        rounds, launch_time = self._observation.history.rounds, times[0]
        has_committed = bool(rounds) and rounds[-1].time > launch_time
        has_launcher = is_directory_locked(layout.path)
        return replace(
            self._observation,
            time=now,
            is_launching=has_launcher and not has_committed,
            revoked_names=read_revoked_names(get_bundle_directory(layout.path, OPERATOR_NAME)),
        )


def _read_directory(layout: RunLayout, run_prefix: str | None) -> Observation:
    run = load_run(layout.config_path)
    directories = {
        server.name: layout.get_state_directory(Role.COORDINATOR, server.name) for server in run.coordinators
    }
    stored = read_stored_history(list(directories.values()))
    stored.check_complete()
    streams = name_streams(stored.streams.values(), run.get_spec().id) or {run.get_spec().id: []}
    # The summary and the predictions of a local run are those of its provisioned run.
    first_id = next(iter(streams))
    run_id = choose_run(list(streams), None, run_prefix) if run_prefix else first_id
    records = streams[run_id]
    stream = records[0].run_id if records else None
    rounds = {
        path: sum(record.run_id == stream for record in log.records) - 1 for path, log in stored.logs.items()
    }
    try:
        result = _read_result(layout, run) if run_id == first_id else None
    except msgspec.DecodeError as error:
        raise InputError(f"the summary in {layout.path} is damaged: {error}") from error
    history = History()
    for record in records:
        history.append_record(record)
    return Observation(
        run=describe_run(run, None if run_id == first_id else history.spec),
        run_id=run_id,
        time=time.time(),
        history=history,
        servers=[
            *(
                _read_server(layout, Role.COORDINATOR, name, rounds.get(path))
                for name, path in directories.items()
            ),
            *(_read_server(layout, Role.AGGREGATOR, server.name, None) for server in run.aggregators),
        ],
        is_stored=True,
        refusals={server.name: _read_refusals(layout, server.name) for server in run.aggregators},
        bytes_by_bank={
            bank: _find_fullest_window(layout, bank, run.budget.window_seconds) for bank in run.banks
        },
        result=result,
    )


def _read_result(layout: RunLayout, run: RunConfig) -> RunResult | None:
    try:
        result = msgspec.json.decode(layout.summary_path.read_bytes(), type=RunResult)
    except FileNotFoundError:
        return None
    if result.banks:
        return result
    # The import loads the models, which must not delay `status`.
    from fallowmere.client.held_out_quality import read_held_out_quality

    directories = {bank: layout.get_state_directory(Role.CLIENT, bank) for bank in run.banks}
    return msgspec.structs.replace(result, banks=read_held_out_quality(directories).banks, is_held_out=True)


def _read_server(layout: RunLayout, role: Role, name: str, stored_round: int | None) -> ServerHealth:
    start_count, epochs = 0, set()
    for event in read_events(layout.get_state_directory(role, name)):
        start_count += event["event"] == "process_started"
        if event["event"] == "term_started":
            epochs.add(event["epoch"])
    note = f"started {format_count(start_count, 'time')}"
    if epochs:
        note += f"; leader of {format_count(len(epochs), 'epoch')}"
    return ServerHealth(name, role, False, stored_round, note, is_reachable=False)


def _read_refusals(layout: RunLayout, aggregator: str) -> RefusalsByPeer:
    refusals: defaultdict[str, dict[str, int]] = defaultdict(Counter)
    for event in read_events(layout.get_state_directory(Role.AGGREGATOR, aggregator)):
        if event["event"] == "request_refused":
            refusals[event["peer"]][event["reason"]] += 1
    return dict(refusals)


def _find_fullest_window(layout: RunLayout, bank: str, window_seconds: float) -> int:
    window, fullest_bytes = SlidingWindow(window_seconds), 0
    for event in read_events(layout.get_state_directory(Role.CLIENT, bank)):
        if event["event"] == "bytes_sent":
            window.charge(event["byte_count"], event["time"])
            fullest_bytes = max(fullest_bytes, window.get_total(event["time"]))
    return fullest_bytes
