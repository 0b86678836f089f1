"""Draws the consortium, the settings and the kinds of fault of one schedule."""

from dataclasses import dataclass, field, replace
from functools import cache, cached_property

from msgspec import structs

from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.data.schema import Schema
from fallowmere.protocol.records import get_upload_size
from fallowmere.protocol.settings import Policy
from fallowmere.protocol.window import get_request_bound
from fallowmere.runs.spec import RunSpec
from fallowmere.training.settings import TrainingSettings
from tests.simulation.masked_uploads import MASKED_LAYOUT

LAYOUT = UploadLayout((Segment("update", 100_000, 32, 1.0),), rotation_seed=0)
# Its sums are pulled along the tree, and its payloads wait for `Continue`.
LARGE_LAYOUT = UploadLayout((Segment("update", 1_000_000, 32, 1.0),), rotation_seed=0)
FAULT_KINDS = (
    "crash_leader",
    "pause_leader",
    "isolate_leader",
    "crash_aggregator",
    "pause_aggregator",
    "crash_client",
    "pause_client",
    "restore_client",
    "revoke_member",
    "partition",
    "isolate_aggregator",
)
OPERATOR_FAULT_KINDS = (
    "change_cohort",
    "revoke_offline",
    "pause_at_takeover",
    "rekey_coordinator",
    "outdate_pins",
    "revoke_member",
    "pause_run",
)
RUN_FAULT_KINDS = ("pause_run", "cancel_run")
SCHEMA = Schema(numeric=("amount",), categorical=(), label="label", source="source", segment="segment")
# The ledger keeps this much free, which is more than a whole masked upload of the simulation.
CONTROL_RESERVE_BYTES = 20_000
FIRST_RUN = f"{0:016x}"


@dataclass(frozen=True)
class RunPlan:
    """One run of a schedule.

    Attributes:
        refusing_banks: The honest banks that never approve it.
        failing_round: The round whose merge raises an exception.
        min_bank_counts: The least number of banks in a masked sum that each of some banks demands.
    """

    policy: Policy
    layout: UploadLayout
    submit_seconds: float = 0.0
    refusing_banks: tuple = ()
    failing_round: int | None = None
    min_bank_counts: dict = field(default_factory=dict)


@dataclass(frozen=True)
class Scenario:
    """The fixed parameters of one schedule.

    Attributes:
        policy, layout: Those of the provisioned run. All runs have its budget.
        step_fault_rate: The probability that a leader crashes or pauses at a failpoint.
        roaming_rate: The probability that a bank changes its aggregator after an assignment.
        dropout_rate: The probability that a bank abandons an assignment before it uploads.
        dropout_seconds: The range of the time after which such a bank reconnects.
        sum_bytes: The size of a sum on the network.
        view_bytes: The size of a view on the network.
        merge_seconds: The duration of a merge.
    """

    policy: Policy
    parents: dict
    honest_banks: tuple
    greedy_banks: tuple
    fault_kinds: tuple
    fault_seconds: float
    step_fault_rate: float
    roaming_rate: float
    layout: UploadLayout = LAYOUT
    replica_count: int = 3
    sum_bytes: int = 0
    view_bytes: int = 0
    merge_seconds: float = 0.0
    abstention_rate: float = 0.0
    dropout_rate: float = 0.0
    dropout_seconds: tuple = (0.0, 1.0)
    loss_rate: float = 0.0
    duplicate_rate: float = 0.0
    long_delay_rate: float = 0.0
    submitted_runs: tuple = ()

    @cached_property
    def runs(self):
        """The plan of each run, by id."""
        plans = (RunPlan(self.policy, self.layout), *self.submitted_runs)
        return {f"{index:016x}": plan for index, plan in enumerate(plans)}

    def list_approving_banks(self, run):
        return [bank for bank in self.honest_banks if bank not in self.runs[run].refusing_banks]


@cache
def create_spec(run):
    """Only the id and the name matter: the trainer and the policy are those of the scenario."""
    return RunSpec(id=run, name=run, training=TrainingSettings(), schema=SCHEMA)


def draw_mixed_scenario(rng):
    """Enable a random subset of the faults, as a fault that is always on can hide another's effect."""
    honest_count = rng.randint(2, 6)
    greedy_count = rng.choice((0, 1, 1, 2))
    quorum = rng.randint(1, honest_count)
    layout = rng.choice((LAYOUT, LARGE_LAYOUT))
    policy = Policy(
        job="job",
        bank_count=honest_count + greedy_count,
        round_count=rng.randint(3, 10),
        cohort_size=rng.randint(quorum, honest_count + greedy_count),
        quorum=quorum,
        timeout_seconds=rng.uniform(0.5, 3.0),
        staleness_limit=rng.randint(0, 2),
        budget_bytes=int(layout.payload_size * rng.choice((2.3, 3.3, 5.3, 100))),
        window_seconds=rng.uniform(3.0, 8.0),
    )
    return Scenario(
        policy,
        parents=_draw_tree(rng, rng.randint(1, 4)),
        honest_banks=tuple(f"bank-{index}" for index in range(honest_count)),
        greedy_banks=tuple(f"greedy-{index}" for index in range(greedy_count)),
        fault_kinds=tuple(kind for kind in FAULT_KINDS if rng.random() < 0.6),
        fault_seconds=rng.uniform(6.0, 16.0),
        step_fault_rate=rng.choice((0.0, 0.03, 0.1)),
        roaming_rate=rng.choice((0.0, 0.3, 1.0)),
        layout=layout,
        replica_count=rng.choice((1, 3)),
        abstention_rate=rng.choice((0.0, 0.2)),
        dropout_rate=rng.choice((0.0, 0.3)),
        loss_rate=rng.choice((0.0, 0.02, 0.15)),
        duplicate_rate=rng.choice((0.0, 0.05, 0.2)),
        long_delay_rate=rng.choice((0.0, 0.02, 0.1)),
    )


def draw_concurrent_scenario(rng):
    """Mixed faults with up to five runs, of which some fail, lack banks, or are paused or cancelled."""
    scenario = draw_mixed_scenario(rng)
    plans = [_draw_run(rng, scenario) for _ in range(rng.randint(1, 4))]
    # At most one run lacks banks, so the others always find a slot.
    plans[0] = replace(
        plans[0], refusing_banks=_draw_subset(rng, scenario.honest_banks, len(scenario.honest_banks))
    )
    kinds = tuple(kind for kind in ("pause_run", *RUN_FAULT_KINDS) if rng.random() < 0.7)
    return replace(scenario, submitted_runs=tuple(plans), fault_kinds=scenario.fault_kinds + kinds)


def draw_masked_scenario(rng):
    """Concurrent masked runs with 1, 3 or 5 key holders, of which one may come back with an old disk."""
    scenario = draw_concurrent_scenario(rng)
    upload_bytes = get_request_bound(get_upload_size(MASKED_LAYOUT))
    budget_bytes = CONTROL_RESERVE_BYTES + int(upload_bytes * rng.choice((3.3, 5.3, 100)))

    def mask_run(run):
        plan, banks = scenario.runs[run], scenario.list_approving_banks(run)
        return replace(
            plan,
            policy=structs.replace(plan.policy, budget_bytes=budget_bytes),
            layout=MASKED_LAYOUT,
            min_bank_counts={bank: rng.randint(1, len(banks)) for bank in banks if rng.random() < 0.3},
        )

    first_plan, *plans = map(mask_run, scenario.runs)
    replica_count = rng.choice((1, 3, 3, 5))
    return replace(
        scenario,
        policy=first_plan.policy,
        layout=MASKED_LAYOUT,
        submitted_runs=tuple(plans[: rng.randint(0, 2)]),
        replica_count=replica_count,
        fault_kinds=scenario.fault_kinds + ("restore_replica",) * (replica_count > 1),
        merge_seconds=rng.choice((0.0, 0.1)),
    )


def draw_operator_scenario(rng, fault_kinds=()):
    """A masked run that begins with a small cohort, whose operator acts between and during failovers."""
    scenario = _draw_calm_scenario(rng)
    policy = structs.replace(
        scenario.policy,
        bank_count=scenario.policy.bank_count + 2,
        round_count=6,
        cohort_size=rng.choice((2, 3)),
        quorum=2,
        timeout_seconds=rng.choice((2.0, 20.0)),
        staleness_limit=rng.randint(0, 2),
    )
    return replace(
        scenario,
        policy=policy,
        greedy_banks=("greedy-0", "greedy-1")[: rng.randint(0, 2)],
        layout=MASKED_LAYOUT,
        replica_count=rng.choice((1, 3, 3)),
        fault_kinds=fault_kinds or tuple(kind for kind in OPERATOR_FAULT_KINDS if rng.random() < 0.5),
        step_fault_rate=0.1,
        merge_seconds=0.1,
    )


def _draw_run(rng, scenario):
    """Its upload may be a tenth of the first run's, or ten times as large and then above the budget."""
    honest_count = len(scenario.honest_banks)
    quorum = rng.randint(1, honest_count)
    policy = structs.replace(
        scenario.policy,
        round_count=rng.randint(1, 6),
        cohort_size=rng.randint(quorum, scenario.policy.bank_count),
        quorum=quorum,
        timeout_seconds=rng.uniform(0.5, 3.0),
        staleness_limit=rng.randint(0, 2),
    )
    return RunPlan(
        policy,
        rng.choice((LAYOUT, scenario.layout, scenario.layout, LARGE_LAYOUT)),
        submit_seconds=rng.choice((0.0, rng.uniform(0, scenario.fault_seconds))),
        refusing_banks=_draw_subset(rng, scenario.honest_banks, honest_count - quorum),
        failing_round=rng.choice((None, None, None, rng.randint(1, policy.round_count))),
    )


def _draw_subset(rng, banks, max_count):
    return tuple(rng.sample(banks, rng.randint(0, max_count)))


def draw_failover_scenario(rng):
    """Only leaders fail, so no bank should have to upload a payload twice."""
    return replace(_draw_calm_scenario(rng), fault_kinds=("crash_leader",), step_fault_rate=0.1)


def draw_aggregator_loss_scenario(rng):
    """One aggregator is lost for good, which should abort no round."""
    return replace(_draw_calm_scenario(rng), fault_kinds=("destroy_aggregator",), replica_count=1)


def draw_revocation_scenario(rng):
    """Merges take time, so that a revocation can overtake a commit. Mixed faults rarely achieve that."""
    scenario = _draw_calm_scenario(rng)
    return replace(scenario, fault_kinds=("revoke_member",), step_fault_rate=0.1, merge_seconds=0.1)


def draw_masked_failover_scenario(rng):
    """Leaders often fail between a seal and its commit, while further uploads arrive."""
    scenario = draw_failover_scenario(rng)
    policy = structs.replace(scenario.policy, round_count=4, quorum=2)
    return replace(scenario, policy=policy, layout=MASKED_LAYOUT, step_fault_rate=0.2, merge_seconds=0.1)


def draw_restored_bank_scenario(rng):
    """Banks lose a payload that an isolated aggregator holds, in rounds that need all of them."""
    scenario = _draw_calm_scenario(rng)
    count = scenario.policy.bank_count
    policy = structs.replace(scenario.policy, round_count=3, cohort_size=count, quorum=count)
    return replace(
        scenario,
        policy=policy,
        fault_kinds=("restore_client", "isolate_aggregator"),
        step_fault_rate=0.1,
        replica_count=1,
    )


def draw_tight_budget_scenario(rng):
    """Leaders with different clocks follow each other while a greedy bank is at its limit."""
    scenario = draw_failover_scenario(rng)
    budget_bytes = int(2.3 * scenario.layout.payload_size)
    count = scenario.policy.bank_count + 1
    policy = structs.replace(
        scenario.policy,
        bank_count=count,
        cohort_size=count,
        round_count=4,
        budget_bytes=budget_bytes,
        window_seconds=8.0,
        timeout_seconds=2.0,
    )
    return replace(scenario, policy=policy, greedy_banks=("greedy-0",))


def _draw_calm_scenario(rng):
    bank_count = rng.randint(3, 8)
    quorum = rng.randint(2, bank_count)
    layout = rng.choice((LAYOUT, LARGE_LAYOUT))
    policy = Policy(
        job="job",
        bank_count=bank_count,
        round_count=8,
        cohort_size=rng.randint(quorum, bank_count),
        quorum=quorum,
        timeout_seconds=20.0,
        staleness_limit=2,
        budget_bytes=100 * layout.payload_size,
        window_seconds=60.0,
    )
    return Scenario(
        policy,
        parents=_draw_tree(rng, rng.randint(2, 4)),
        honest_banks=tuple(f"bank-{index}" for index in range(bank_count)),
        greedy_banks=(),
        fault_kinds=(),
        fault_seconds=10.0,
        step_fault_rate=0.0,
        layout=layout,
        roaming_rate=rng.choice((0.0, 0.3)),
    )


def _draw_tree(rng, aggregator_count):
    parents = {}
    for index in range(aggregator_count):
        parents[f"aggregator-{index}"] = rng.choice([None, *parents])
    return parents
