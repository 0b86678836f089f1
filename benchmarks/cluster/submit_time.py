"""The time from a submission until its run works, on resident servers and following banks.

python -m benchmarks.cluster.submit_time [--banks 10] [--model full]
"""

import asyncio
import time
from collections import defaultdict
from pathlib import Path

import click
import tomli_w

from benchmarks.cluster.evidence import format_distribution
from benchmarks.cluster.workspace import open_output, output_option
from benchmarks.learning.reporting import print_table
from benchmarks.thirty_days.cluster import Cluster
from benchmarks.thirty_days.data import BankHistory
from fallowmere import api
from fallowmere.events import read_events
from fallowmere.generator import GeneratorSettings

# Each bank exports the previous run's model before the next submission.
IDLE_SECONDS = 10.0
TIMEOUT_SECONDS = 300.0
STEPS = {
    "round 0 is committed": ("round_committed", 0),
    "the first bank has a grant": ("grants_issued", 1),
    "round 1 is committed": ("round_committed", 1),
}


async def measure_submissions(cluster: Cluster, bank_count: int, count: int) -> dict[str, list[float]]:
    """Return the seconds from each call of `Service.submit_run` until its answer and each of STEPS."""
    settings, banks = (
        GeneratorSettings(bank_count=bank_count),
        [f"bank-{index}" for index in range(bank_count)],
    )
    for index, bank in enumerate(banks):
        BankHistory(settings, index, 1).write_tables(cluster.directory / "data" / bank, 0)
    await cluster.add_banks(banks)
    (path := cluster.directory / "submitted.toml").write_text(tomli_w.dumps(cluster.training_table))
    service, seconds = api.Service(cluster.operator_bundle, TIMEOUT_SECONDS), defaultdict(list)
    service.wait_for_run(service.show_run()[0].id)
    for _ in range(count):
        await asyncio.sleep(IDLE_SECONDS)
        start_time = time.time()
        run = service.submit_run(path, parent="current").id
        seconds["the leader has answered"].append(time.time() - start_time)
        service.wait_for_run(run)
        events = [event for item in cluster.directory.glob("coordinators/*") for event in read_events(item)]
        for name, key in STEPS.items():
            times = (
                event["time"]
                for event in events
                if (event.get("run"), event["event"], event.get("round")) == (run, *key)
            )
            seconds[name].append(min(times) - start_time)
    return seconds


@click.command(context_settings={"show_default": True})
@click.option("--banks", "bank_count", type=click.IntRange(min=3), default=10)
@click.option("--model", default="small")
@click.option("--count", type=click.IntRange(min=1), default=5, help="Submissions to time.")
@output_option
def main(bank_count: int, model: str, count: int, output_directory: Path | None) -> None:
    """Print the seconds from a submission with `parent = current` until each step of its start."""
    table = {"training": {"model": model}, "rounds": {"count": 4}}
    with open_output(output_directory) as directory, Cluster(directory, table) as cluster:
        seconds = asyncio.run(measure_submissions(cluster, bank_count, count))
    print_table(
        f"Seconds after {count} submissions, with {bank_count} banks and the {model} model",
        ["until", "p50", "p99", "worst"],
        [(name, *format_distribution(values)) for name, values in seconds.items()],
    )


if __name__ == "__main__":
    main()
