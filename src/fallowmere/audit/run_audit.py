"""The checks of one run. Only that run's records and events are in memory."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from fallowmere.audit import durability, rounds
from fallowmere.audit.acknowledgements import check_acknowledgements
from fallowmere.audit.chain import Chain
from fallowmere.audit.contributions import ContributionChecker
from fallowmere.audit.evidence import NodeEvidence
from fallowmere.audit.leaders import LeaderEvidence, collect_leader_evidence
from fallowmere.audit.migration import get_expected_job
from fallowmere.audit.promotions import check_promotions
from fallowmere.audit.reads import ReadChecker
from fallowmere.audit.receipts import ReceiptChecker
from fallowmere.audit.releases import check_releases
from fallowmere.audit.report import Findings, Promise
from fallowmere.audit.settings_history import SettingsHistory
from fallowmere.bilevel.registry import list_size_dependent_options
from fallowmere.config import RUN_FILE_NAME, RunConfig
from fallowmere.errors import InputError
from fallowmere.protocol.records import CommitRecord
from fallowmere.run_layout import RunLayout
from fallowmere.runs.approval import BUILTIN_MODELS
from fallowmere.runs.migration import describe_record_differences, import_training_settings
from fallowmere.runs.spec import describe_spec_differences, find_committed_spec
from fallowmere.training.job_digests import JobDigests
from fallowmere.transport.identity import Role

BANK_PROMISES = (Promise.AT_MOST_ONCE, Promise.COMMITTED_READS, Promise.BUDGET)


@dataclass(frozen=True)
class Deployment:
    """What the checks of all runs share. The evidence is by the names of the nodes."""

    layout: RunLayout
    config: RunConfig
    replica_directories: Mapping[str, Path]
    coordinators: Mapping[str, NodeEvidence]
    aggregators: Mapping[str, NodeEvidence]
    banks: Mapping[str, NodeEvidence]
    findings: Mapping[Promise, Findings]


def resolve_run_config(config: RunConfig, records: list[CommitRecord], is_provisioned: bool) -> RunConfig:
    """Return `config` with the settings of the run of `records`.

    Raises:
        InputError: The run `is_provisioned`, and has other training settings than `config`.
    """
    stored, configured = find_committed_spec(records), config.get_spec()
    if stored and not is_provisioned:
        return replace(config, training=stored.training, schema=stored.schema, rounds=stored.rounds)
    if not records:
        return config
    if stored:
        # `provision` fills these in.
        filled_names = list_size_dependent_options(configured.training.algorithm)
        filled = {name: value for name, value in stored.training.options.items() if name in filled_names}
        training = replace(configured.training, options=filled | configured.training.options)
        configured = replace(configured, training=training)
    config = replace(config, training=import_training_settings(configured, records))
    jobs = JobDigests(config.training, config.schema)
    for record in records:
        if record.job != get_expected_job(jobs, record):
            differences = (
                describe_spec_differences(stored, config.get_spec())
                if stored
                else describe_record_differences(records[0], record.job, config.get_spec())
            )
            raise InputError(
                f"the commit log has other training settings or another schema than {RUN_FILE_NAME}: "
                f"{differences or f'see round {record.round}'}"
            )
    return config


@dataclass
class RunAudit:
    """Checks every promise but the budget, which is the deployment's.

    Attributes:
        event_names: The values of `run` in this run's events, its id first.
        config: That of `resolve_run_config`.
        read_run_records: Returns the records of another run, by its id.
    """

    deployment: Deployment
    event_names: tuple[str, ...]
    chain: Chain
    config: RunConfig
    settings: SettingsHistory
    read_run_records: Callable[[str], list[CommitRecord]]

    def check_run(self) -> None:
        """Add to the deployment's findings."""
        deployment, chain, settings = self.deployment, self.chain, self.settings
        findings, records = deployment.findings, chain.records
        logs = [node.read_runs(*self.event_names) for node in deployment.coordinators.values()]
        leaders = collect_leader_evidence(logs)
        directories = deployment.layout.get_role_directory(Role.COORDINATOR).glob("*/")
        check_acknowledgements(chain, logs, [path.name for path in directories], findings[Promise.DURABILITY])
        durability.check_commits(chain, leaders, findings[Promise.DURABILITY])
        is_expired = durability.check_blobs(
            chain,
            deployment.replica_directories,
            settings,
            self.config.rounds.count,
            findings[Promise.DURABILITY],
        )
        rounds.check_contribution_lists(records, settings, findings[Promise.AT_MOST_ONCE])
        rounds.check_quorum(records, leaders, self.config, settings, findings[Promise.QUORUM])
        check_releases(
            records,
            leaders.releases,
            self._get_quorum,
            findings[Promise.AT_MOST_ONCE],
            findings[Promise.QUORUM],
        )
        check_promotions(records, leaders.promotions, findings[Promise.AT_MOST_ONCE])
        self._check_banks(leaders)
        if is_expired and self.config.retention.payloads:
            description = "not recomputed, because retention.finished_runs may have deleted the states"
            findings[Promise.AT_MOST_ONCE].add_gap(description, "all rounds")
        else:
            self._replay_rounds(leaders)

    def _get_quorum(self, round_number: int) -> int:
        """Return the quorum of a round. It may have changed since the round before it, at a restart."""
        return min((record.quorum for record in self.chain.records[round_number - 1 :][:2]), default=1)

    def _check_banks(self, leaders: LeaderEvidence) -> None:
        """Read one bank's log at a time, so that memory does not grow with the number of banks."""
        deployment, chain, findings = self.deployment, self.chain, self.deployment.findings
        reads = ReadChecker(chain.records, leaders, findings[Promise.COMMITTED_READS], chain.is_complete)
        contributions = ContributionChecker(
            chain.records, leaders, self.settings, findings[Promise.AT_MOST_ONCE]
        )
        aggregator_logs = (node.read_runs(*self.event_names) for node in deployment.aggregators.values())
        receipts = ReceiptChecker(aggregator_logs, self.settings)
        receipts.check_payloads(findings[Promise.AT_MOST_ONCE])
        receipts.check_coverage(chain.records, findings[Promise.AT_MOST_ONCE])
        for bank in sorted(contributions.merged):
            if bank not in deployment.banks or not deployment.banks[bank].event_count:
                for promise in BANK_PROMISES:
                    findings[promise].add_gap("no event log", bank, is_essential=True)
        for bank, node in deployment.banks.items():
            if node.event_count and (bank in contributions.merged or node.has_runs(*self.event_names)):
                log = node.read_runs(*self.event_names)
                durability.check_seen_rounds(chain, bank, log, findings[Promise.DURABILITY])
                reads.check_bank(bank, log, receipts)
                contributions.check_bank(bank, log)

    def _replay_rounds(self, leaders: LeaderEvidence) -> None:
        deployment, config, records = self.deployment, self.config, self.chain.records
        findings = deployment.findings[Promise.AT_MOST_ONCE]
        if not config.retention.payloads:
            findings.add_gap("states were not recomputed, because retention.payloads is off")
            return
        # Importing the trainer takes longer than all other checks of a small run.
        from fallowmere.audit.initial_round import check_initial_round
        from fallowmere.audit.replay import Replayer
        from fallowmere.training.server import ServerTrainer

        if config.training.model not in {*BUILTIN_MODELS, deployment.config.training.model}:
            description = f"not recomputed, because {RUN_FILE_NAME} does not name the code of the model"
            findings.add_gap(description, config.training.model, is_essential=True)
            return
        spec = find_committed_spec(records)
        trainer = ServerTrainer(
            config.training,
            config.schema,
            round_count=config.rounds.count,
            masked_stages=[stage.name for stage in spec.stages if stage.aggregation == "masked"]
            if spec
            else (),
            cohort_size=config.get_policy().cohort_size,
        )
        if spec:
            trainer.key_fingerprint = spec.key_fingerprint
        clients_directory = deployment.layout.get_role_directory(Role.CLIENT)
        directories = deployment.replica_directories.values()
        replayer = Replayer(trainer, directories, clients_directory, leaders, findings)
        replayer.replay_rounds(records)
        if records:
            check_initial_round(records, trainer, replayer, self.read_run_records, findings)
