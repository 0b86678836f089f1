"""Runs all checks over a run directory.

    run.toml
    coordinators/<name>/    commits.jsonl, blobs/, staged.bin, events.jsonl*
    aggregators/<name>/     events.jsonl*
    clients/<bank>/         events.jsonl*, payloads/
    faults/traffic.jsonl    optional

The state directories may come from separate machines. No check compares the wall clocks of two nodes.
"""

from collections.abc import Mapping, Sequence
from itertools import product
from pathlib import Path

from msgspec.structs import replace

from fallowmere.audit import budget, durability, rounds
from fallowmere.audit.acknowledgements import check_acknowledgements
from fallowmere.audit.chain import Chain, read_chain
from fallowmere.audit.contributions import ContributionChecker
from fallowmere.audit.event_logs import NodeLog, read_node_log
from fallowmere.audit.files import BLOB_DIRECTORY_NAME
from fallowmere.audit.leaders import LeaderEvidence, collect_leader_evidence
from fallowmere.audit.migration import get_expected_job
from fallowmere.audit.reads import ReadChecker
from fallowmere.audit.receipts import ReceiptChecker
from fallowmere.audit.report import AuditReport, Findings, Promise, Verdict
from fallowmere.audit.settings_history import Budget, RoundLimits, SettingsHistory
from fallowmere.bilevel.registry import list_size_dependent_options
from fallowmere.config import RUN_FILE_NAME, RunConfig, load_run
from fallowmere.errors import InputError
from fallowmere.protocol.records import CommitRecord
from fallowmere.run_layout import RunLayout
from fallowmere.runs.migration import describe_record_differences, import_training_settings
from fallowmere.runs.spec import describe_spec_differences, find_committed_spec
from fallowmere.training.blobs import JobDigests
from fallowmere.transport.identity import Role

# A promise is inconclusive if there is not one item of this kind to check.
_REQUIRED_ITEMS = {
    Promise.DURABILITY: "merged rounds",
    Promise.AT_MOST_ONCE: "contributions",
    Promise.COMMITTED_READS: "notices",
    Promise.QUORUM: "merged rounds",
    Promise.BUDGET: "requests",
}
_BANK_PROMISES = (Promise.AT_MOST_ONCE, Promise.COMMITTED_READS, Promise.BUDGET)


def audit_run(run_directory: Path) -> AuditReport:
    """Check the five promises in `run_directory`, whose processes must have stopped. Writes nothing."""
    layout = RunLayout(run_directory)
    if not layout.config_path.is_file():
        raise InputError(f"{run_directory} is not a run directory: it has no {RUN_FILE_NAME}")
    return _Audit(layout, load_run(layout.config_path)).create_report()


class _Audit:
    def __init__(self, layout: RunLayout, run: RunConfig) -> None:
        self._layout = layout
        self._run = run
        self._policy = run.get_policy()
        self._replicas = {
            replica.name: layout.get_state_directory(Role.COORDINATOR, replica.name)
            for replica in run.coordinators
        }
        self._findings = {promise: Findings(promise, item) for promise, item in _REQUIRED_ITEMS.items()}

    def create_report(self) -> AuditReport:
        findings = self._findings
        log_sizes = _measure_logs(self._replicas)
        logs = {name: read_node_log(directory) for name, directory in self._replicas.items()}
        leaders = collect_leader_evidence(logs.values())
        configured_budget = Budget(self._policy.budget_bytes, self._policy.window_seconds)
        settings = SettingsHistory(
            logs.values(), RoundLimits(configured_budget, self._policy.staleness_limit, self._run.retention)
        )
        chain = read_chain(self._replicas, findings[Promise.DURABILITY])
        self._resolve_training_settings(chain.records)
        self._check_replica_count(chain, logs)
        self._check_configured_limits(settings)
        directory_names = [path.name for path in self._layout.get_role_directory(Role.COORDINATOR).glob("*/")]
        check_acknowledgements(chain, logs.values(), directory_names, findings[Promise.DURABILITY])
        durability.check_commits(chain, leaders, findings[Promise.DURABILITY])
        durability.check_blobs(chain, self._replicas, settings, findings[Promise.DURABILITY])
        rounds.check_contribution_lists(chain.records, settings, findings[Promise.AT_MOST_ONCE])
        rounds.check_quorum(chain.records, leaders, self._run, settings, findings[Promise.QUORUM])
        self._check_banks(chain, leaders, settings)
        self._replay_rounds(chain.records, leaders)
        if (traffic_path := self._layout.faults_directory / "traffic.jsonl").exists():
            budget.check_proxy_counts(traffic_path, configured_budget, findings[Promise.BUDGET])
        if log_sizes != _measure_logs(self._replicas):
            raise InputError(f"the run in {self._layout.path} is in progress: stop it, then audit it")
        promises = tuple(entry.create_report() for entry in findings.values())
        return AuditReport(
            verdict=max((entry.verdict for entry in promises), key=list(Verdict).index),
            committed_rounds=len(chain.records[1:]),
            promises=promises,
        )

    def _resolve_training_settings(self, records: Sequence[CommitRecord]) -> None:
        """Add what `provision` fills in, and raise `InputError` unless the result is the job of `records`."""
        if not records:
            return
        configured = self._run.get_spec()
        if stored := find_committed_spec(records):
            filled_names = list_size_dependent_options(configured.training.algorithm)
            filled = {name: value for name, value in stored.training.options.items() if name in filled_names}
            configured = replace(
                configured,
                training=replace(configured.training, options=filled | configured.training.options),
            )
        training = import_training_settings(configured, records)
        self._run = replace(self._run, training=training)
        jobs = JobDigests(training, self._run.schema)
        for record in records:
            if record.job != get_expected_job(jobs, record):
                spec = self._run.get_spec()
                differences = (
                    describe_spec_differences(stored, spec)
                    if stored
                    else describe_record_differences(records[0], record.job, spec)
                )
                raise InputError(
                    f"the commit log has other training settings or another schema than {RUN_FILE_NAME}: "
                    f"{differences or f'see round {record.round}'}"
                )

    def _check_replica_count(self, chain: Chain, logs: Mapping[str, NodeLog]) -> None:
        """Name the replicas that lack some kind of evidence, which is essential for a majority."""
        directories = self._replicas.items()
        without_directory = [name for name, path in directories if not path.is_dir()]
        without_blobs = [name for name, path in directories if not any(path.glob(f"{BLOB_DIRECTORY_NAME}/*"))]
        without_records = [name for name, length in chain.lengths.items() if not length]
        without_log = [name for name, log in logs.items() if not log.processes]
        for promise, description, names in (
            (Promise.DURABILITY, "no state directory", without_directory),
            (Promise.DURABILITY, "no commit log", without_records),
            (Promise.DURABILITY, "no blobs", without_blobs),
            (Promise.DURABILITY, "no event log, for acknowledgements", without_log),
            (Promise.QUORUM, "no event log, for aborted attempts", without_log),
        ):
            for name in names:
                self._findings[promise].add_gap(description, name, is_essential=2 * len(names) > len(logs))

    def _check_configured_limits(self, settings: SettingsHistory) -> None:
        """A promise was not checked as `run.toml` states it if every coordinator ran with a laxer limit."""
        configured, budget = settings.configured, settings.configured.budget
        if all(limits.staleness_limit > configured.staleness_limit for limits in settings.candidates):
            description = f"the coordinators had a higher staleness limit than {RUN_FILE_NAME}"
            self._findings[Promise.AT_MOST_ONCE].add_gap(description, is_essential=True)
        if all(
            limits.budget.limit_bytes > budget.limit_bytes
            or limits.budget.window_seconds < budget.window_seconds
            for limits in settings.candidates
        ):
            description = f"the coordinators had a higher budget than {RUN_FILE_NAME}"
            self._findings[Promise.BUDGET].add_gap(description, is_essential=True)

    def _read_aggregator_logs(self) -> list[NodeLog]:
        directory = self._layout.get_role_directory(Role.AGGREGATOR)
        names = {*self._run.aggregator_urls, *(path.name for path in directory.glob("*/"))}
        logs = {name: read_node_log(directory / name) for name in sorted(names)}
        missing = [name for name, log in logs.items() if not log.processes]
        for promise, name in product((Promise.AT_MOST_ONCE, Promise.BUDGET), missing):
            self._findings[promise].add_gap(
                "no event log, for receipts", name, is_essential=len(missing) == len(logs)
            )
        return list(logs.values())

    def _check_banks(self, chain: Chain, leaders: LeaderEvidence, settings: SettingsHistory) -> None:
        """Read one bank's log at a time, so that memory does not grow with the number of banks."""
        findings, clients_directory = self._findings, self._layout.get_role_directory(Role.CLIENT)
        reads = ReadChecker(chain.records, leaders, findings[Promise.COMMITTED_READS], chain.is_complete)
        contributions = ContributionChecker(chain.records, leaders, settings, findings[Promise.AT_MOST_ONCE])
        receipts = ReceiptChecker(self._read_aggregator_logs(), settings)
        receipts.check_payloads(findings[Promise.AT_MOST_ONCE])
        receipts.check_budget(findings[Promise.BUDGET])
        contributors = set(contributions.merged)
        peak_bytes = 0
        for bank in sorted(
            {*self._run.banks, *contributors, *(path.name for path in clients_directory.glob("*/"))}
        ):
            log = read_node_log(clients_directory / bank)
            self._note_log_gaps(bank, log, has_contributed=bank in contributors)
            if log.processes:
                durability.check_seen_rounds(chain, bank, log, findings[Promise.DURABILITY])
                reads.check_bank(bank, log, receipts)
                contributions.check_bank(bank, log)
                peak_bytes = max(
                    peak_bytes, budget.check_requests(bank, log, settings, findings[Promise.BUDGET])
                )
        findings[Promise.BUDGET].checked["bytes in the fullest window"] = peak_bytes

    def _note_log_gaps(self, bank: str, log: NodeLog, has_contributed: bool) -> None:
        for findings in (self._findings[promise] for promise in _BANK_PROMISES):
            if not log.processes:
                findings.add_gap("no event log", bank, is_essential=has_contributed)
            elif log.processes[0].clock_id is None:
                findings.add_gap("rotation has deleted the oldest events", bank)
            if log.damaged_line_count:
                findings.add_gap("unreadable events", bank)

    def _replay_rounds(self, records: Sequence[CommitRecord], leaders: LeaderEvidence) -> None:
        findings = self._findings[Promise.AT_MOST_ONCE]
        if not self._run.retention.payloads:
            findings.add_gap("states were not recomputed, because retention.payloads is off")
            return
        # Importing the trainer takes longer than all other checks of a small run.
        from fallowmere.audit.replay import Replayer
        from fallowmere.training.server import ServerTrainer

        trainer = ServerTrainer(self._run.training, self._run.schema, round_count=self._run.rounds.count)
        if spec := find_committed_spec(records):
            trainer.key_fingerprint = spec.key_fingerprint
        clients_directory = self._layout.get_role_directory(Role.CLIENT)
        Replayer(trainer, self._replicas.values(), clients_directory, leaders, findings).replay_rounds(
            records
        )


def _measure_logs(directories: Mapping[str, Path]) -> list[int]:
    return [path.stat().st_size for directory in directories.values() for path in directory.glob("*.jsonl")]
