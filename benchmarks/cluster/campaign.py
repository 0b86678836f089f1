"""Random faults in real processes under load, judged by the audit and by the proxy's byte counts.

python -m benchmarks.cluster.campaign
"""

import random
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any, get_args

import click

from benchmarks.cluster.evidence import compute_peak_bytes, read_faults, read_traffic
from benchmarks.cluster.workspace import generate_banks, open_output, output_option
from benchmarks.learning.reporting import print_table
from fallowmere import api
from fallowmere.cli._console import ConsoleListener
from fallowmere.cli.audit import format_report
from fallowmere.cluster.faults import schedule
from fallowmere.cluster.faults.schedule import AnyFault

BANK_COUNT = 16
FAULTS_PER_ROUND = 2
# In addition, a `draw_resource_fault` begins once in this many rounds.
RESOURCE_FAULT_INTERVAL = 3
# Rounds without new faults at the end, in which postponed faults can still begin.
FINAL_ROUND_COUNT = 4
# Under one upload a second, so that the budget limits a run of fast rounds and lost grants matter.
BUDGET = api.BudgetSettings(limit_bytes=700_000, window_seconds=21)
TIMEOUT_SECONDS = 5

# Each selector, with how many of its nodes fail together; None is all of them.
_TARGET_WEIGHTS = {
    ("leader", None): 30,
    ("followers", 1): 14,
    ("coordinators", 2): 4,
    ("aggregators", 1): 20,
    ("servers", None): 3,
    ("banks", 1): 12,
    ("banks", 5): 7,
    ("region", None): 8,
    ("all", None): 2,
}
_GROUPS = {"region": ("leaf-1", "coordinator-1", "bank-*[0-2]")}


@dataclass(frozen=True)
class CampaignResult:
    """One run. `peak_budget_share` is the most that the proxy counted in any window, over the budget."""

    summary: api.Summary
    action_counts: Counter[str]
    server_fault_count: int
    audit: api.AuditReport
    peak_budget_share: float

    @property
    def has_passed(self) -> bool:
        """Whether the promises held and no process crashed by itself."""
        is_held = self.audit.verdict is api.Verdict.HELD and self.peak_budget_share <= 1
        return is_held and self.summary.crash_count == 0


def draw_fault(rng: random.Random, round_number: int) -> AnyFault:
    """Return a random fault that destroys at most one node's disk."""
    ((target, count),) = rng.choices(list(_TARGET_WEIGHTS), list(_TARGET_WEIGHTS.values()))
    is_single_node = target == "leader" or count == 1
    phases = list(get_args(schedule.LeaderPhaseName))
    options: dict[str, Any] = {
        "target": target,
        "count": count,
        "round": round_number,
        "phase": rng.choice(phases),
        "delay_seconds": rng.choice([0, 0, rng.uniform(0, 0.5)]),
        "duration_seconds": rng.choice([0.05, rng.uniform(0.05, 1), rng.uniform(1, 5)]),
    }
    peers = rng.choice(["all", "all", "coordinators", "aggregators"]) if is_single_node else "all"
    choices: list[AnyFault] = [schedule.RollBack(**options, to_round=rng.randrange(1, round_number))]
    if is_single_node and rng.random() < 0.25:
        options["phase"] = rng.choice(schedule.BANK_PHASES)
    choices = [*choices, schedule.Wipe(**options)] if is_single_node else []
    choices += [schedule.Kill(**options)] * 2 + [schedule.Restart(**options), schedule.Pause(**options)]
    if target != "all":
        direction = rng.choice(["outbound", "inbound"])
        choices += [
            schedule.Partition(**options, peers=peers),
            schedule.Partition(**options, peers=peers, direction=direction),
            schedule.Slow(**options, round_trip_seconds=rng.uniform(0.05, 1), megabits_per_second=20),
        ]
    if target == "banks":
        choices.append(schedule.Duplicate(round=round_number))
    return rng.choice(choices)


def draw_resource_fault(rng: random.Random, round_number: int) -> AnyFault:
    """Return a random slow processor, slow link or reboot."""
    target, count = rng.choice([("leader", None), ("servers", 1), ("servers", None), ("banks", 2)])
    options = {"target": target, "count": count, "round": round_number, "duration_seconds": rng.uniform(1, 5)}
    slow_link = schedule.Slow(**options, total_megabits_per_second=rng.choice([2, 20]))
    return rng.choice([schedule.Throttle(**options), schedule.Reboot(**options), slow_link])


def run_campaign(
    data_directory: Path,
    run_path: Path,
    seed: int,
    fault_count: int,
    listener: api.ProgressListener | None = None,
) -> CampaignResult:
    """Train under `fault_count` faults drawn from `seed`. Odd seeds use private heads."""
    rng = random.Random(seed)
    faults = tuple(draw_fault(rng, 3 + index // FAULTS_PER_ROUND) for index in range(fault_count))
    last_round = faults[-1].round
    faults += tuple(
        draw_resource_fault(rng, number) for number in range(3, last_round, RESOURCE_FAULT_INTERVAL)
    )
    settings = api.SimulationSettings(
        training=api.TrainingSettings(head="local" if seed % 2 else "global", seed=seed),
        rounds=api.RoundSettings(count=last_round + FINAL_ROUND_COUNT, timeout_seconds=TIMEOUT_SECONDS),
        budget=BUDGET,
        retention=api.RetentionSettings(payloads=True),
    )
    fault_schedule = api.FaultSchedule(seed=seed, groups=_GROUPS, faults=faults)
    summary = api.simulate(data_directory, run_path, settings, faults=fault_schedule, listener=listener)
    records = read_faults(run_path)
    peak_bytes = max(
        compute_peak_bytes(sent, BUDGET.window_seconds) for sent in read_traffic(run_path).values()
    )
    return CampaignResult(
        summary=summary,
        action_counts=Counter(record.action for record in records),
        server_fault_count=sum(
            any(not name.startswith("bank") for name in record.nodes) for record in records
        ),
        audit=api.audit_run(run_path),
        peak_budget_share=peak_bytes / summary.hourly_budget_bytes,
    )


@click.command(context_settings={"show_default": True})
@click.option("--seed", "seeds", type=int, multiple=True, default=(0, 1, 2, 3), help="One run for each.")
@click.option("--faults", "fault_count", type=click.IntRange(min=1), default=280, help="Faults in each run.")
@output_option
def main(seeds: tuple[int, ...], fault_count: int, output_directory: Path | None) -> None:
    """Exit with code 1 if a promise was broken or a process crashed by itself."""
    data_directory = generate_banks(BANK_COUNT)
    with open_output(output_directory) as directory:
        results = {
            seed: run_campaign(
                data_directory, directory / f"seed-{seed}", seed, fault_count, ConsoleListener()
            )
            for seed in seeds
        }
    print_table(
        "Fault campaign",
        ["seed", "faults", "on servers", "rounds", "aborts", "seconds", "crashes", "peak of budget", "audit"],
        [
            (
                seed,
                result.summary.injected_faults,
                result.server_fault_count,
                result.summary.committed_rounds,
                result.summary.aborted_attempts,
                round(result.summary.wall_seconds),
                result.summary.crash_count,
                f"{result.peak_budget_share:.1%}",
                result.audit.verdict,
            )
            for seed, result in results.items()
        ],
    )
    print(dict(sum((result.action_counts for result in results.values()), Counter())))
    if failures := [result for result in results.values() if not result.has_passed]:
        raise SystemExit("\n\n".join(format_report(result.audit) for result in failures))


if __name__ == "__main__":
    main()
