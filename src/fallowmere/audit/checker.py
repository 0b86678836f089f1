"""Runs all checks over the directory of a deployment.

    run.toml
    coordinators/<name>/    commits.jsonl, blobs/, staged.bin, mirror.sqlite, events.jsonl*
    aggregators/<name>/     events.jsonl*
    clients/<bank>/         events.jsonl*, payloads/, runs/<id>/payloads/
    faults/traffic.jsonl    optional

The state directories may come from separate machines. No check compares the wall clocks of two nodes.
The processes may be running: effects are read before their causes, so whatever a bank has logged is in the
servers' files by the time that those are read.
"""

from collections.abc import Iterable, Iterator, Mapping
from itertools import product
from pathlib import Path

from fallowmere.audit import budget
from fallowmere.audit.chain import CommitLog
from fallowmere.audit.event_logs import UploadAccepted
from fallowmere.audit.evidence import RUN_PREFIX, TRAFFIC, UNNAMED_RUN, UPLOADS_PREFIX, NodeEvidence
from fallowmere.audit.files import BLOB_DIRECTORY_NAME
from fallowmere.audit.reads import check_downloads
from fallowmere.audit.receipts import check_accepted_bytes
from fallowmere.audit.report import AuditedRun, AuditReport, Findings, Promise, Verdict
from fallowmere.audit.run_audit import BANK_PROMISES, Deployment, RunAudit, resolve_run_config
from fallowmere.audit.settings_history import Budget, RoundLimits, SettingsHistory
from fallowmere.audit.spool import Spool, open_spool
from fallowmere.config import RUN_FILE_NAME, RunConfig, load_run
from fallowmere.errors import InputError
from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import CommitRecord
from fallowmere.run_layout import RunLayout
from fallowmere.runs.spec import find_committed_spec
from fallowmere.transport.identity import Role

# A promise is inconclusive if there is not one item of this kind to check.
_REQUIRED_ITEMS = {
    Promise.DURABILITY: "merged rounds",
    Promise.AT_MOST_ONCE: "contributions",
    Promise.COMMITTED_READS: "notices",
    Promise.QUORUM: "merged rounds",
    Promise.BUDGET: "requests",
}


def audit_run(run_directory: Path, run: str | None = None) -> AuditReport:
    """Check the five promises in `run_directory` for the run with the id `run`, or for all. Changes nothing.

    The budget is always checked across all runs.
    """
    layout = RunLayout(run_directory)
    if not layout.config_path.is_file():
        raise InputError(f"{run_directory} is not a run directory: it has no {RUN_FILE_NAME}")
    with open_spool() as spool:
        return _Audit(_copy_evidence(layout, load_run(layout.config_path), spool), spool).create_report(run)


def _copy_evidence(layout: RunLayout, config: RunConfig, spool: Spool) -> Deployment:
    def copy_logs(role: Role, names: Iterable[str]) -> dict[str, NodeEvidence]:
        return {name: NodeEvidence(spool).copy_log(layout.get_state_directory(role, name)) for name in names}

    def list_names(role: Role, configured_names: Iterable[str]) -> list[str]:
        return sorted(
            {*configured_names, *(path.name for path in layout.get_role_directory(role).glob("*/"))}
        )

    names = [replica.name for replica in config.coordinators]
    return Deployment(
        layout=layout,
        config=config,
        replica_directories={name: layout.get_state_directory(Role.COORDINATOR, name) for name in names},
        banks=copy_logs(Role.CLIENT, list_names(Role.CLIENT, config.banks)),
        aggregators=copy_logs(Role.AGGREGATOR, list_names(Role.AGGREGATOR, config.aggregator_urls)),
        coordinators=copy_logs(Role.COORDINATOR, names),
        findings={promise: Findings(promise, item) for promise, item in _REQUIRED_ITEMS.items()},
    )


class _Audit:
    def __init__(self, deployment: Deployment, spool: Spool) -> None:
        self._spool = spool
        self._deployment = deployment
        self._findings = deployment.findings
        self._log = CommitLog(deployment.replica_directories, spool, self._findings[Promise.DURABILITY])
        config = deployment.config
        self._limits = RoundLimits(
            Budget(config.budget.get_limit(), config.budget.window_seconds),
            config.rounds.staleness_limit,
            config.retention,
        )
        self._budget_changes: dict[str, list[tuple[int, Budget | None]]] = {}

    def create_report(self, selected_run: str | None) -> AuditReport:
        streams = self._list_streams()
        if selected_run is not None and selected_run not in streams:
            raise InputError(f"there is no run {selected_run!r}; the files name {', '.join(streams)}")
        self._note_missing_evidence()
        runs = []
        for index, (run, stream) in enumerate(streams.items()):
            audit = self._prepare_run(run, stream, is_provisioned=index == 0)
            if index == 0:
                self._check_configured_limits(audit.settings, has_provisioned_run=selected_run in (None, run))
            if selected_run in (None, run):
                for findings in self._findings.values():
                    findings.begin_run(run if len(streams) > 1 else None)
                audit.check_run()
                spec = find_committed_spec(audit.chain.records)
                runs.append(AuditedRun(run, spec.name if spec else None, len(audit.chain.records[1:])))
        for findings in self._findings.values():
            findings.begin_run(None)
        self._check_traffic(has_all_runs=len(runs) == len(streams))
        promises = tuple(entry.create_report() for entry in self._findings.values())
        return AuditReport(
            verdict=max((entry.verdict for entry in promises), key=list(Verdict).index),
            committed_rounds=sum(entry.committed_rounds for entry in runs),
            promises=promises,
            runs=tuple(runs),
        )

    def _list_streams(self) -> dict[str, str | None]:
        """Return each run's stream, the provisioned run first. One that only events name has None."""
        provisioned_id = self._deployment.config.get_spec().id
        streams: dict[str, str | None] = {}
        for stream, run in self._log.runs.items():
            if (run := run or provisioned_id) in streams:
                self._findings[Promise.DURABILITY].add_violation(f"the log begins run {run} twice")
            streams.setdefault(run, stream)
        streams = streams or {provisioned_id: None}
        named_runs = self._spool.list_selectors(RUN_PREFIX)
        return streams | {run: None for run in named_runs if run != UNNAMED_RUN and run not in streams}

    def _prepare_run(self, run: str, stream: str | None, is_provisioned: bool) -> RunAudit:
        """Also keep what the checks across runs need of `run`."""
        deployment, chain = self._deployment, self._log.read_chain(stream)
        config = resolve_run_config(deployment.config, chain.records, is_provisioned)
        names = (run, UNNAMED_RUN) if is_provisioned else (run,)
        logs = (node.read_runs(*names) for node in deployment.coordinators.values())
        settings = SettingsHistory(
            logs, self._limits, None if is_provisioned else config.rounds.staleness_limit
        )
        self._budget_changes |= dict.fromkeys(names, settings.list_budget_changes())
        self._spool.add_served_blobs({digest for record in chain.records for digest in record.client_blobs})
        self._spool.add_served_blobs(
            compute_digest(record.spec.encode()) for record in chain.records if record.spec
        )
        return RunAudit(deployment, names, chain, config, settings, self._read_run_records)

    def _read_run_records(self, run: str) -> list[CommitRecord]:
        streams = (stream for stream, spec_id in self._log.runs.items() if spec_id == run)
        return self._log.read_chain(next(streams, None)).records

    def _note_missing_evidence(self) -> None:
        """Name the nodes that lack some kind of evidence, which is essential for a majority of replicas."""
        deployment, directories = self._deployment, self._deployment.replica_directories.items()
        without_directory = [name for name, path in directories if not path.is_dir()]
        without_blobs = [name for name, path in directories if not any(path.glob(f"{BLOB_DIRECTORY_NAME}/*"))]
        without_records = [name for name, length in self._log.lengths.items() if not length]
        without_log = _list_nodes_without_log(deployment.coordinators)
        for promise, description, names in (
            (Promise.DURABILITY, "no state directory", without_directory),
            (Promise.DURABILITY, "no commit log", without_records),
            (Promise.DURABILITY, "no blobs", without_blobs),
            (Promise.DURABILITY, "no event log, for acknowledgements", without_log),
            (Promise.QUORUM, "no event log, for aborted attempts", without_log),
        ):
            for name in names:
                is_essential = 2 * len(names) > len(directories)
                self._findings[promise].add_gap(description, name, is_essential=is_essential)
        without_log = _list_nodes_without_log(deployment.aggregators)
        for promise, name in product((Promise.AT_MOST_ONCE, Promise.BUDGET), without_log):
            is_essential = len(without_log) == len(deployment.aggregators)
            self._findings[promise].add_gap("no event log, for receipts", name, is_essential=is_essential)
        for promise, (bank, node) in product(BANK_PROMISES, deployment.banks.items()):
            if not node.event_count:
                self._findings[promise].add_gap("no event log", bank)
            elif node.has_lost_start:
                self._findings[promise].add_gap("rotation has deleted the oldest events", bank)
            if node.damaged_line_count:
                self._findings[promise].add_gap("unreadable events", bank)

    def _check_configured_limits(self, settings: SettingsHistory, has_provisioned_run: bool) -> None:
        """A promise was not checked as `run.toml` states it if every coordinator ran with a laxer limit."""
        configured, candidates = settings.configured, settings.candidates
        if has_provisioned_run and all(
            item.staleness_limit > configured.staleness_limit for item in candidates
        ):
            description = f"the coordinators had a higher staleness limit than {RUN_FILE_NAME}"
            self._findings[Promise.AT_MOST_ONCE].add_gap(description, is_essential=True)
        if all(
            limits.budget.limit_bytes > configured.budget.limit_bytes
            or limits.budget.window_seconds < configured.budget.window_seconds
            for limits in candidates
        ):
            description = f"the coordinators had a higher budget than {RUN_FILE_NAME}"
            self._findings[Promise.BUDGET].add_gap(description, is_essential=True)

    def _get_budget(self, run: str, round_number: int) -> Budget | None:
        changes = self._budget_changes[run]
        return next((budget for start, budget in reversed(changes) if start <= round_number), None)

    def _check_traffic(self, has_all_runs: bool) -> None:
        """Check what belongs to no single run: each bank's bytes, and the blobs that it downloaded."""
        deployment, findings, peak_bytes = self._deployment, self._findings[Promise.BUDGET], 0
        aggregators = deployment.aggregators.values()
        clocks = {clock for node in aggregators for clock in node.list_clocks()}
        for bank, clock in product(self._spool.list_selectors(UPLOADS_PREFIX), sorted(clocks)):
            uploads = [
                _iterate_uploads(node, bank, clock) for node in aggregators if clock in node.list_clocks()
            ]
            check_accepted_bytes(bank, uploads, self._get_budget, findings)
        for bank, node in deployment.banks.items():
            bank_peak = budget.check_requests(bank, node.iterate_events(TRAFFIC), self._get_budget, findings)
            peak_bytes = max(peak_bytes, bank_peak)
            check_downloads(
                bank,
                node.iterate_events(TRAFFIC),
                self._spool.is_served_blob,
                self._findings[Promise.COMMITTED_READS],
                is_complete=self._log.is_complete,
                has_all_runs=has_all_runs,
            )
        findings.checked["bytes in the fullest window"] = peak_bytes
        if (traffic_path := deployment.layout.faults_directory / "traffic.jsonl").exists():
            budget.check_proxy_counts(traffic_path, self._limits.budget, findings)


def _iterate_uploads(aggregator: NodeEvidence, bank: str, clock_id: str) -> Iterator[UploadAccepted]:
    for event_clock_id, event in aggregator.iterate_events(UPLOADS_PREFIX + bank):
        if event_clock_id == clock_id and isinstance(event, UploadAccepted):
            yield event


def _list_nodes_without_log(nodes: Mapping[str, NodeEvidence]) -> list[str]:
    return [name for name, node in nodes.items() if not node.event_count]
