"""The time to a useful model in a finished run on separate machines.

python -m benchmarks.performance.main_job RUN_DIR --useful-ap 0.225
"""

import math
from pathlib import Path

import click
import msgspec

from benchmarks.cluster.evidence import iterate_events
from benchmarks.learning.reporting import print_table
from benchmarks.performance.host import LAUNCHES_DIRECTORY_NAME, QUALITY_DIRECTORY_NAME
from benchmarks.performance.report import print_report
from fallowmere import api
from fallowmere.client.meter import read_meter
from fallowmere.cluster.history import CommitHistory
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.config import load_run
from fallowmere.training.quality import BankQuality, summarize_quality
from fallowmere.transport.identity import Role

MAX_SECONDS = 120
# The references are measured on every fifth bank.
EVALUATION_STRIDE = 5


def read_ready_times(run_path: Path, banks: tuple[str, ...]) -> list[float]:
    """Return the wall times, ascending, at which `banks` could first score; infinite if one never could."""
    times = dict.fromkeys(banks, math.inf)
    for event in iterate_events(run_path, Role.CLIENT, "model_ready"):
        times[event["node"]] = min(times[event["node"]], event["time"])
    return sorted(times.values())


def read_bank_quality(run_path: Path) -> dict[str, BankQuality]:
    """Return the quality that the banks' machines have recorded."""
    return {
        bank: quality
        for path in (run_path / QUALITY_DIRECTORY_NAME).iterdir()
        for bank, quality in msgspec.json.decode(path.read_bytes(), type=dict[str, BankQuality]).items()
    }


@click.command()
@click.argument("run_path", metavar="RUN_DIR", type=click.Path(exists=True, path_type=Path))
@click.option("--useful-ap", type=float, required=True, help="The mean AP that closes 80% of the gap.")
def main(run_path: Path, useful_ap: float) -> None:
    """Exit with code 1 unless 99% of the banks had a useful model in time and the audit held."""
    directory = RunDirectory(run_path)
    banks = load_run(directory.config_path).banks
    launch_time = min(float(path.read_text()) for path in (run_path / LAUNCHES_DIRECTORY_NAME).iterdir())
    records = CommitHistory(directory).read_new_records()
    ready_times = read_ready_times(run_path, banks)
    delivery_time = ready_times[math.ceil(0.99 * len(banks)) - 1]
    milestones = {
        "a leader has committed round 0": records[0].time,
        "the first training round is committed": records[2].time,
        f"the last round, {records[-1].round}, is committed": records[-1].time,
        "half of the banks can score": ready_times[len(banks) // 2],
        "99% of the banks can score": delivery_time,
        "all banks can score": ready_times[-1],
    }
    rows = [(name, f"{time - launch_time:.1f}") for name, time in milestones.items()]
    print_table("Seconds from the launch", ["milestone", "seconds"], rows)
    verdict = print_report(run_path)
    meters = (read_meter(directory.get_state_directory(Role.CLIENT, bank)) for bank in banks)
    print(f"The busiest bank sent {max(meter.total_bytes for meter in meters) / 1e6:.2f} MB")
    print(
        f"Failed requests of banks: {sum(1 for _ in iterate_events(run_path, Role.CLIENT, 'request_failed'))}"
    )
    quality = read_bank_quality(run_path)
    evaluated = summarize_quality(
        {bank: quality[bank] for bank in banks[::EVALUATION_STRIDE] if bank in quality}
    )
    is_useful = evaluated.mean_average_precision >= useful_ap
    print(
        f"Mean AP {evaluated.mean_average_precision:.4f} at {len(evaluated.banks)} evaluated banks "
        f"(10th percentile {evaluated.p10_average_precision:.4f}, recall {evaluated.mean_recall:.4f}), "
        f"and {summarize_quality(quality).mean_average_precision:.4f} at all {len(quality)}"
    )
    print(f"{'A useful' if is_useful else 'No useful'} model after {delivery_time - launch_time:.1f} s")
    if not (is_useful and delivery_time - launch_time <= MAX_SECONDS and verdict is api.Verdict.HELD):
        raise SystemExit(1)


if __name__ == "__main__":
    main()
