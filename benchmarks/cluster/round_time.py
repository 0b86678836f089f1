"""The time of a round on a local cluster, the stages within it, and the memory of the processes.

python -m benchmarks.cluster.round_time [--banks 600] [--model full] [--algorithm noop] [--reference-network]
"""

from pathlib import Path

import click

from benchmarks.cluster.network import REFERENCE_CLUSTER, create_reference_links, network_option
from benchmarks.cluster.workspace import generate_banks, open_output, output_option
from benchmarks.performance.report import FIRST_TIMED_ROUND, print_report
from benchmarks.performance.usage import record_usage
from fallowmere import api
from fallowmere.concurrency import count_cores

SAMPLE_SECONDS = 3.0


@click.command(context_settings={"show_default": True})
@click.option("--banks", "bank_count", type=click.IntRange(min=2), default=60)
@click.option("--cohort-size", type=click.IntRange(min=1), help="[default: as in a run]")
@click.option("--quorum", type=click.IntRange(min=1), help="[default: as in a run]")
@click.option("--model", default="small")
@click.option("--algorithm", default="default", help="`noop` times the transport alone.")
@click.option("--rounds", "round_count", type=click.IntRange(min=FIRST_TIMED_ROUND + 2), default=30)
@network_option
@output_option
def main(
    bank_count: int,
    cohort_size: int | None,
    quorum: int | None,
    model: str,
    algorithm: str,
    round_count: int,
    has_reference_network: bool,
    output_directory: Path | None,
) -> None:
    """Print the seconds of each stage. The first three rounds and the last are left out."""
    settings = api.SimulationSettings(
        training=api.TrainingSettings(model=model, algorithm=algorithm),
        rounds=api.RoundSettings(count=round_count, cohort_size=cohort_size, quorum=quorum),
        cluster=REFERENCE_CLUSTER if has_reference_network else api.ClusterSettings(),
    )
    data_directory = generate_banks(bank_count)
    links = (
        api.FaultSchedule(faults=create_reference_links(data_directory)) if has_reference_network else None
    )
    with open_output(output_directory) as directory:
        with record_usage(directory / "run", SAMPLE_SECONDS):
            api.simulate(data_directory, directory / "run", settings, faults=links)
        print(f"{bank_count} banks, {model} model, {algorithm} algorithm, {count_cores()} cores")
        print_report(directory / "run")


if __name__ == "__main__":
    main()
