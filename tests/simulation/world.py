"""Runs one schedule from its seed and checks the recorded history."""

import asyncio
import random
import traceback
from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace
from unittest import mock

from fallowmere.aggregator import link, state
from fallowmere.concurrency import Signal, get_loop_time
from fallowmere.coordinator import committer, epoch, rounds, run_factory, run_store, service, upload_checks
from fallowmere.coordinator.masking import epoch_masking, holder, masked_round
from fallowmere.masking.verification import KeyHolder
from fallowmere.protocol.refusals import ProtocolViolationError
from fallowmere.protocol.window import SlidingWindow
from tests.simulation import checks
from tests.simulation.aggregator import Aggregator
from tests.simulation.clients import ClientDisk, GreedyClient, HonestClient
from tests.simulation.clocks import get_process_time
from tests.simulation.connections import Network
from tests.simulation.coordinator import SimulatedRunFactory, run_coordinator
from tests.simulation.faults import MAX_OUTAGE_SECONDS
from tests.simulation.history import History, Release
from tests.simulation.operator_faults import OperatorFaultInjector
from tests.simulation.replicas import run_replica_set
from tests.simulation.run_requests import Operator
from tests.simulation.scenario import (
    FIRST_RUN,
    draw_aggregator_loss_scenario,
    draw_concurrent_scenario,
    draw_failover_scenario,
    draw_masked_failover_scenario,
    draw_masked_scenario,
    draw_mixed_scenario,
    draw_operator_scenario,
    draw_restored_bank_scenario,
    draw_revocation_scenario,
    draw_tight_budget_scenario,
)
from tests.simulation.virtual_loop import run_virtually

# The scenario of each profile, and what must hold in it besides the five promises and liveness.
PROFILES = {
    "mixed": (draw_mixed_scenario, {}),
    "concurrent": (draw_concurrent_scenario, {}),
    "masked": (draw_masked_scenario, {}),
    "operator": (draw_operator_scenario, {}),
    **{
        kind: (partial(draw_operator_scenario, fault_kinds=(kind,)), {})
        for kind in ("change_cohort", "pause_at_takeover", "rekey_coordinator", "outdate_pins")
    },
    "failover": (draw_failover_scenario, {"single_upload": checks.check_single_upload}),
    "masked_failover": (draw_masked_failover_scenario, {"single_upload": checks.check_single_upload}),
    "aggregator_loss": (draw_aggregator_loss_scenario, {"no_abort": checks.check_no_abort}),
    "restored_bank": (draw_restored_bank_scenario, {}),
    "tight_budget": (draw_tight_budget_scenario, {}),
    "revocation": (draw_revocation_scenario, {}),
}
_PATCHED_MODULES = (
    *(committer, epoch, rounds, run_factory, run_store, service, upload_checks),
    *(epoch_masking, holder, masked_round, state, link),
)


@dataclass(frozen=True)
class Result:
    """`violations` maps the name of each property that failed to its first counterexample."""

    history: History
    violations: dict
    virtual_seconds: float


class World:
    """All processes of one schedule.

    Attributes:
        processes: The latest run of each aggregator and bank.
        services: The `RunService` of each coordinator that believes it leads.
        published_records: What aggregators were told is committed, by run and round, in place of proofs.
        retry_maskings: The `RunDirective.masking` of each assignment, by bank and grant.
        policy: That of the provisioned run for the next leader.
        key_versions: How often each coordinator's key was replaced.
        refused_banks: Those whose keys differ from the coordinators' pins.
        offline_revocations: The members that are revoked in the coordinators' bundles.
        unfinished_runs: For each honest bank, the runs whose end it has yet to learn.
    """

    def __init__(self, scenario, rng):
        self.scenario = scenario
        self.rng = rng
        self.history = History()
        self.coordinator_names = [f"coordinator-{index}" for index in range(scenario.replica_count)]
        self.replicas = self.network = None
        self.processes, self.programs, self.services, self.published_records = {}, {}, {}, {}
        self.epoch_starts = Signal()
        self.retry_maskings, self.policy, self.key_versions = {}, scenario.policy, Counter()
        self.refused_banks, self.offline_revocations = set(), []
        self.unfinished_runs = {bank: set() for bank in scenario.honest_banks}
        for run, plan in scenario.runs.items():
            if len(banks := scenario.list_approving_banks(run)) >= plan.policy.quorum:
                for bank in banks:
                    self.unfinished_runs[bank].add(run)
        self.ended_runs = {bank: set() for bank in scenario.honest_banks}
        self.operator = Operator(self)
        self.client_disks = {
            bank: ClientDisk(
                SlidingWindow(scenario.policy.window_seconds), rng.choice((0.05, 0.05, 0.1, 0.3, 1.0))
            )
            for bank in scenario.honest_banks
        }
        self.faults = OperatorFaultInjector(self)
        self._program_types = {
            **dict.fromkeys(scenario.parents, Aggregator),
            **dict.fromkeys(scenario.honest_banks, HonestClient),
            **dict.fromkeys(scenario.greedy_banks, GreedyClient),
        }

    def start_process(self, name):
        if name not in self.processes or not self.processes[name].is_alive:
            self.network.reset_connections(name)
            self.processes[name] = asyncio.get_running_loop().create_process(name)
            self.processes[name].spawn(self._run_program(name))

    def stop_process(self, name):
        self.processes[name].crash()
        self.history.crash_times.setdefault(name, []).append(get_loop_time())

    def discard_run(self, run):
        """Note that `run` has ended before any bank could hear of it."""
        for runs in self.unfinished_runs.values():
            runs.discard(run)

    def get_published_record(self, run, round_number):
        """An aggregator fetches a round that no directive has carried from a replica."""
        if record := self.published_records.get((run, round_number)):
            return record
        return next(
            record
            for _, record in self.history.commits
            if (record.spec_id, record.round) == (run, round_number)
        )

    def create_factory(self, replica):
        return SimulatedRunFactory(self, replica)

    def draw_stream(self):
        return f"{self.rng.getrandbits(128):032x}"

    def can_open_link(self, aggregator, coordinator):
        return True

    def rank_aggregators(self, bank):
        return self.rng.sample(list(self.scenario.parents), len(self.scenario.parents))

    def get_address(self, bank):
        """Return the address from which `bank` connects."""
        return bank

    async def compute_update(self, bank, max_seconds):
        await asyncio.sleep(self.client_disks[bank].work_seconds * self.rng.uniform(0.7, 1.3))

    async def inject_faults(self):
        await self.faults.inject_faults()

    def run_checks(self, seed, extra_checks):
        """Run this world, and return the result of the promises' checks and of `extra_checks`."""
        with ExitStack() as stack:
            self._patch_modules(stack)
            virtual_seconds = run_virtually(self._run_processes(), seed)
        violations = {}
        for error in self.replicas.failures:
            name = "protocol" if isinstance(error, ProtocolViolationError) else "no_crash"
            violations.setdefault(name, "".join(traceback.format_exception(error)))
        if (runs := set().union(*self.unfinished_runs.values())) and not violations:
            counts = {run: len(self.history.select_run(run).commits) for run in sorted(runs)}
            violations["liveness"] = f"no progress after these numbers of commits: {counts}"
        if causes := {run: cause for run, cause in self.history.failures.items() if not self._may_fail(run)}:
            violations.setdefault("no_crash", f"runs have failed: {causes}")
        violations = self.check_history(extra_checks) | violations
        return Result(self.history, violations, virtual_seconds)

    def check_history(self, extra_checks):
        """Return the first counterexample to each property that `history` violates."""
        violations = {}
        for name, check in checks.DEPLOYMENT_PROMISES.items():
            if counterexample := next(check(self.history, self.scenario.policy), None):
                violations[name] = counterexample
        for run, plan in self.scenario.runs.items():
            history = self.history.select_run(run)
            # The operator changes only the provisioned run's quorum.
            history.quorums = history.quorums if run == FIRST_RUN else {}
            for name, check in {**checks.PROMISES, **extra_checks}.items():
                if counterexample := next(check(history, plan.policy), None):
                    violations.setdefault(name, f"run {run}: {counterexample}")
        return violations

    def _may_fail(self, run):
        plan, cause = self.scenario.runs[run], self.history.failures[run]
        if plan.layout.payload_size > plan.policy.budget_bytes:
            return "raise the limit" in cause
        return plan.failing_round is not None and "has a bug" in cause

    def _patch_modules(self, stack):
        """Give the product's modules this world's clocks, random numbers and event log."""
        replacements = {
            "time": SimpleNamespace(time=get_loop_time),
            "get_loop_time": get_process_time,
            "log_event": self._count_event,
            "draw_stream": self.draw_stream,
            "generate_seed": partial(self.rng.randbytes, 32),
            "_logger": mock.Mock(),
        }
        sum_masks = KeyHolder.sum_masks

        def record_release(key_holder, envelopes, seed_indices):
            context, banks = key_holder.context, frozenset(envelope.bank for envelope in envelopes)
            payloads = frozenset(envelope.payload_digest for envelope in envelopes)
            self.history.releases.append(Release(context.run_id, context.round, banks, payloads))
            return sum_masks(key_holder, envelopes, seed_indices)

        stack.enter_context(mock.patch.object(KeyHolder, "sum_masks", record_release))
        for module in _PATCHED_MODULES:
            for name in replacements.keys() & vars(module).keys():
                stack.enter_context(mock.patch.object(module, name, replacements[name]))

    def _count_event(self, event, **fields):
        self.history.coverage.update({event: 1, "pulled_sum": fields.get("pulled_sum_count", 0)})
        self.history.coverage["failed_sum"] += (fields.get("cause") or "").startswith("no partial sum")
        if event in ("round_skipped", "round_retried"):
            self.history.coverage[f"{event}:{fields['cause']}"] += 1
        if event == "run_status_changed" and fields["status"] == "failed":
            self.history.failures[fields["run"]] = fields["cause"]
            self.history.coverage["run:failed"] += 1

    async def _run_program(self, name):
        try:
            self.programs[name] = self._program_types[name](self, name)
            await self.programs[name].serve()
        except Exception as error:
            self.replicas.failures.append(error)

    async def _run_processes(self):
        """Run until every honest bank knows the end of its runs, or until progress stalls without faults."""
        policy, commits = self.scenario.policy, self.history.commits
        recovered_at = self.scenario.fault_seconds + MAX_OUTAGE_SECONDS
        # Grants of a lost aggregator stay charged for their lifetime and a window; so may those that follow.
        grant_seconds = max(plan.policy.get_grant_lifetime(0) for plan in self.scenario.runs.values())
        stall_seconds = 2 * (grant_seconds + policy.window_seconds) + 10.0
        async with run_replica_set(
            self.coordinator_names, self.rng, partial(run_coordinator, self), b"".join
        ) as replicas:
            self.replicas, self.network = replicas, Network(replicas.links, self.rng, self.scenario)
            asyncio.get_running_loop().set_exception_handler(
                lambda _, context: replicas.failures.append(context.get("exception") or RuntimeError(context))
            )
            tasks = [
                asyncio.create_task(self.inject_faults()),
                asyncio.create_task(self.operator.send_requests()),
            ]
            for name in self._program_types:
                self.start_process(name)
            while any(self.unfinished_runs.values()) and not replicas.failures:
                if (
                    get_loop_time()
                    > max(recovered_at, self.faults.resumed_at, commits[-1].time if commits else 0)
                    + stall_seconds
                ):
                    break
                await asyncio.sleep(0.25)
            for task in tasks:
                task.cancel()
            self.faults.is_stopped = True
            for process in self.processes.values():
                process.crash()
        return get_loop_time()


def run_schedule(seed, profile="mixed"):
    """Return the result of the schedule `seed` of `profile`."""
    draw_scenario, extra_checks = PROFILES[profile]
    rng = random.Random(seed)
    return World(draw_scenario(rng), rng).run_checks(seed, extra_checks)
