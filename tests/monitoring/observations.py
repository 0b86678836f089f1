"""Observations of scripted runs."""

from fallowmere.monitoring.history import History
from fallowmere.monitoring.observation import Observation, RunResult
from fallowmere.monitoring.servers import ServerHealth
from fallowmere.protocol.records import Contribution
from fallowmere.protocol.settings import RoundSettings
from fallowmere.protocol.status import BankStatus, LeaderStatus, Participation, Phase
from fallowmere.training.quality import BankQuality
from fallowmere.transport.identity import Role
from tests.support.bundles import create_run
from tests.support.records import create_record

START_TIME = 1_800_000_000.0
ROUND_SECONDS = 0.5
BANKS = tuple(f"bank-{index:02}" for index in range(20))
HEALTHY_SERVERS = [
    ServerHealth("coordinator-0", Role.COORDINATOR, True, 40, "leader of epoch 1"),
    ServerHealth("aggregator-0", Role.AGGREGATOR, True, 40, "20 banks waiting for work"),
]
DEAD_SERVERS = [
    ServerHealth(server.name, server.role, False, None, "it accepts no connection", is_reachable=False)
    for server in HEALTHY_SERVERS
]


def create_records(round_count, banks=BANKS, get_metrics=lambda round_number: {}):
    """Return rounds 0 to `round_count`, each with a model. All `banks` contribute."""
    contributions = tuple(Contribution(bank, "digest", 0) for bank in banks)
    records = [create_record(None, 1, "state", time=START_TIME)]
    for number in range(1, round_count + 1):
        changes = {"time": START_TIME + number * ROUND_SECONDS, "metrics": get_metrics(number), "quorum": 12}
        records.append(
            create_record(records[-1], 1, "state", contributions=contributions, model="m", **changes)
        )
    return records


def create_history(*arguments, **options):
    history = History()
    for record in create_records(*arguments, **options):
        history.append_record(record)
    return history


def create_leader(states=None, banks=BANKS, **changes):
    """Return the status of round 41. A bank that `states` lacks is eligible."""
    states = dict.fromkeys(banks, Participation.ELIGIBLE) | (states or {})
    count_banks = list(states.values()).count
    fields = {
        "epoch": 1,
        "round": 41,
        "attempt": 0,
        "phase": Phase.COLLECTING,
        "round_seconds": 0.2,
        "resume_seconds": None,
        "live_aggregators": ("aggregator-0",),
    }
    return LeaderStatus(
        **fields | changes,
        typical_round_seconds=ROUND_SECONDS,
        quorum=12,
        contributed_count=count_banks(Participation.CONTRIBUTED),
        working_count=count_banks(Participation.WORKING) + count_banks(Participation.OVERDUE),
        overdue_count=count_banks(Participation.OVERDUE),
        eligible_count=count_banks(Participation.ELIGIBLE),
        over_budget_count=count_banks(Participation.OVER_BUDGET),
        suspended_aggregators={},
        budget_bytes=40_000_000,
        usage_by_bank=dict.fromkeys(states, 10**7),
        banks={
            bank: BankStatus(
                state=state, aggregator=None, is_slow=False, usage_bytes=10**7, last_merged_round=40
            )
            for bank, state in states.items()
        },
    )


def create_observation(leader=None, round_count=100, banks=BANKS, **changes):
    """Return an observation after round 40 of a run with `rounds.count = round_count`."""
    fields = {
        "run": create_run(banks=banks, rounds=RoundSettings(count=round_count)),
        "time": START_TIME + 40 * ROUND_SECONDS + (leader.round_seconds if leader else 300),
        "history": create_history(40, banks),
        "servers": HEALTHY_SERVERS if leader else DEAD_SERVERS,
        "bytes_by_bank": leader.usage_by_bank if leader else {},
    }
    return Observation(leader=leader, **fields | changes)


def create_result(average_precision, recall):
    """Return the result of a run of 224 s, in which the busiest bank sent 1.8 hours' budget."""
    return RunResult(
        224, 1.8, 72_000_000, dict.fromkeys(BANKS, BankQuality(average_precision, recall, 0.01, 0.01))
    )
