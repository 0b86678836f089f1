"""The time to a useful model in a finished run on separate machines, and where that time went.

python -m benchmarks.performance.main_job RUN_DIR --useful-ap 0.305
"""

import math
from collections.abc import Sequence
from itertools import pairwise
from pathlib import Path

import click

from benchmarks.cluster.evidence import iterate_events
from benchmarks.learning.reporting import print_table
from benchmarks.performance.bank_models import read_install_times, read_quality
from benchmarks.performance.contributions import print_contributions, read_timelines
from benchmarks.performance.machines import read_machines
from benchmarks.performance.phases import (
    BankTimes,
    find_quantile,
    print_activity,
    print_phases,
    read_first_times,
)
from benchmarks.performance.report import FIRST_TIMED_ROUND, print_report, print_stages
from fallowmere import api
from fallowmere.client.meter import read_meter
from fallowmere.cluster.history import CommitHistory
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.config import load_run
from fallowmere.protocol.records import CommitRecord
from fallowmere.training.quality import summarize_quality
from fallowmere.transport.identity import Role

MAX_SECONDS = 120
DELIVERED_SHARE = 0.99
# The references are measured on every fifth bank.
EVALUATION_STRIDE = 5


def print_time_shares(
    run_path: Path, banks: Sequence[str], records: list[CommitRecord], installs: dict[int, BankTimes]
) -> None:
    """Print the phases, the machines' activity, and the rounds before each version."""
    machines = read_machines(run_path)
    launch_time = min(machine.launch_time for machine in machines)
    bank_machines = [machine for machine in machines if machine.name in banks]
    phases = {
        "process started": read_first_times(run_path, banks, "process_started"),
        "first index": read_first_times(run_path, banks, "index_loaded"),
        "joined the run": read_first_times(run_path, banks, "caught_up"),
        "complete index": read_first_times(run_path, banks, "index_loaded", is_complete=True),
        **{f"can score with version {number}": times for number, times in installs.items()},
    }
    print_phases(phases, bank_machines, launch_time)
    ends = [records[FIRST_TIMED_ROUND - 1], *(record for record in records if record.model)]
    intervals = {f"launch to round {ends[0].round}": (launch_time, ends[0].time)}
    intervals |= {f"to round {end.round}": (start.time, end.time) for start, end in pairwise(ends)}
    last_install_time = find_quantile(installs[max(installs)].values(), 0.9)
    intervals["to 90% of the last exports"] = (ends[-1].time, last_install_time)
    groups = {"banks": bank_machines} | {item.name: [item] for item in machines if item not in bank_machines}
    print_activity(run_path, intervals, groups)
    for start, end in pairwise(ends):
        if len(part := records[start.round + 1 : end.round + 1]) > 1:
            print_stages(run_path, part)
            title = f"Rounds {part[0].round} to {end.round}"
            print_contributions(title, read_timelines(run_path, part, bank_machines))


def print_versions(
    run_path: Path, banks: Sequence[str], installs: dict[int, BankTimes]
) -> dict[float, float]:
    """Print each version's quality, and return its mean AP by the seconds until it was delivered."""
    launch_time, rows, precisions = min(item.launch_time for item in read_machines(run_path)), [], {}
    for number, times in installs.items():
        seconds, quality = (
            find_quantile(times.values(), DELIVERED_SHARE) - launch_time,
            read_quality(run_path, number),
        )
        evaluated = summarize_quality(
            {bank: quality[bank] for bank in banks[::EVALUATION_STRIDE] if bank in quality}
        )
        precisions[seconds] = evaluated.mean_average_precision
        figures = (
            evaluated.mean_average_precision,
            evaluated.p10_average_precision,
            evaluated.mean_recall,
            summarize_quality(quality).mean_average_precision,
        )
        rows.append((number, f"{seconds:.1f}", len(evaluated.banks), *(f"{value:.4f}" for value in figures)))
    header = [
        "version",
        "seconds",
        "evaluated banks",
        "mean AP",
        "10th percentile",
        "recall",
        "mean AP of all",
    ]
    print_table(f"Versions at {DELIVERED_SHARE:.0%} of the banks", header, rows)
    return precisions


@click.command()
@click.argument("run_path", metavar="RUN_DIR", type=click.Path(exists=True, path_type=Path))
@click.option("--useful-ap", type=float, required=True, help="The mean AP that closes 80% of the gap.")
def main(run_path: Path, useful_ap: float) -> None:
    """Exit with code 1 unless 99% of the banks had a useful model in time and the audit held."""
    directory = RunDirectory(run_path)
    banks = load_run(directory.config_path).banks
    installs = read_install_times(run_path, banks)
    print_time_shares(run_path, banks, CommitHistory(directory).read_new_records(), installs)
    precisions = print_versions(run_path, banks, installs)
    verdict = print_report(run_path)
    meters = (read_meter(directory.get_state_directory(Role.CLIENT, bank)) for bank in banks)
    print(f"The busiest bank sent {max(meter.total_bytes for meter in meters) / 1e6:.2f} MB")
    print(
        f"Failed requests of banks: {sum(1 for _ in iterate_events(run_path, Role.CLIENT, 'request_failed'))}"
    )
    seconds = min((seconds for seconds, value in precisions.items() if value >= useful_ap), default=math.inf)
    print(f"A useful model after {seconds:.1f} s" if math.isfinite(seconds) else "No useful model")
    if seconds > MAX_SECONDS or verdict is not api.Verdict.HELD:
        raise SystemExit(1)


if __name__ == "__main__":
    main()
