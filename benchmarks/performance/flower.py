"""Rounds per second and server memory beside Flower's gRPC runtime, with clients that do no training.

python -m venv /tmp/flower && /tmp/flower/bin/pip install flwr
python -m benchmarks.performance.flower /tmp/flower/bin/python [--clients 50] [--masked]

Every round of both systems waits for all clients. Flower runs without TLS, replicas or durable state.
With --masked, Flower runs SecAgg+, and Fallowmere its default algorithm, whose banks also train.
"""

import os
import socket
import statistics
import subprocess
from collections import defaultdict
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from pathlib import Path

import click

from benchmarks.cluster.workspace import generate_banks, open_output
from benchmarks.learning.reporting import print_table
from benchmarks.performance.report import (
    FIRST_TIMED_ROUND,
    WHOLE_ROUND,
    find_peak_bytes,
    measure_stages,
    read_timed_records,
)
from benchmarks.performance.usage import read_peak_bytes, record_usage
from fallowmere import api
from fallowmere.codec.layout import UNCOMPRESSED_BITS
from fallowmere.concurrency import count_cores
from fallowmere.transport.identity import Role

PARAMETER_COUNT = 5_400_000
SAMPLE_SECONDS = 2.0
EVALUATION_ROUND_COUNT = 5
# Each client of SecAgg+ shares its keys with one neighbor fewer than this.
SHARE_COUNT = 7
# Uncompressed uploads would exhaust the default budget in one round.
UNLIMITED_BUDGET = api.BudgetSettings(limit_bytes=10**12)
FLOWER_ENVIRONMENT = {"FLWR_TELEMETRY_ENABLED": "0", "FLWR_DISABLE_UPDATE_CHECK": "1"}


@dataclass(frozen=True)
class Measurement:
    """The timed rounds of one run, and the peak resident memory of each server process."""

    round_seconds: list[float]
    server_bytes: list[int]
    value_count: int = PARAMETER_COUNT


def measure_flower(python_path: Path, client_count: int, round_count: int) -> Measurement:
    """Run Flower's server and clients as processes on the loopback interface."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    with ExitStack() as stack:

        def start_process(role: str) -> subprocess.Popen:
            arguments = [role, address, client_count, FIRST_TIMED_ROUND - 1 + round_count, PARAMETER_COUNT]
            process = subprocess.Popen(
                [python_path, Path(__file__).with_name("flower_app.py"), *map(str, arguments)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL,
                env=os.environ | FLOWER_ENVIRONMENT,
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        server = start_process("server")
        # The first line follows the initial parameters, when the server is already listening.
        server.stdout.readline()
        for _ in range(client_count):
            start_process("client")
        ends = [float(server.stdout.readline()) for _ in range(FIRST_TIMED_ROUND - 1 + round_count)]
        seconds = [end - start for start, end in pairwise(ends)]
        return Measurement(seconds[-round_count:], [read_peak_bytes(server.pid)])


def measure_secagg(python_path: Path, client_count: int, round_count: int, value_count: int) -> Measurement:
    """Run Flower's SecAgg+ on `value_count` parameters. The first round is not timed."""
    arguments = map(str, (client_count, round_count + 1, value_count, min(SHARE_COUNT, client_count)))
    with subprocess.Popen(
        [python_path, Path(__file__).with_name("flower_secagg_app.py"), *arguments],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        env=os.environ | FLOWER_ENVIRONMENT,
    ) as server:
        ends = [float(server.stdout.readline()) for _ in range(round_count + 2)]
        seconds = [end - start for start, end in pairwise(ends[1:])]
        return Measurement(seconds, [read_peak_bytes(server.pid)], value_count)


def measure_fallowmere(
    client_count: int, round_count: int, algorithm: str = "noop", **bits: int
) -> Measurement:
    """Run a local cluster with mutual TLS and three replicas, and audit it."""
    settings = api.SimulationSettings(
        training=api.TrainingSettings(model="full", algorithm=algorithm, **bits),
        rounds=api.RoundSettings(
            count=FIRST_TIMED_ROUND + round_count, cohort_size=client_count, quorum=client_count
        ),
        budget=UNLIMITED_BUDGET,
    )
    data_directory = generate_banks(client_count)
    with open_output(None) as run_path:
        with record_usage(run_path, SAMPLE_SECONDS):
            api.simulate(data_directory, run_path, settings)
        if api.audit_run(run_path).verdict is not api.Verdict.HELD:
            raise SystemExit("The audit failed")
        server_bytes = [peak for (role, _), peak in find_peak_bytes(run_path).items() if role != Role.CLIENT]
        if algorithm == "noop":
            return Measurement(measure_stages(run_path)[WHOLE_ROUND], server_bytes)
        # The last rounds are an evaluation. A record has the layout of the next round.
        records = read_timed_records(run_path)[: round_count - EVALUATION_ROUND_COUNT]
        if not all(
            record.layout.is_masked and len(record.contributions) == client_count for record in records
        ):
            raise SystemExit("A round was not masked, or lacked a client")
        value_count = sum(segment.value_count for segment in records[len(records) // 2].layout.segments)
        return Measurement(measure_stages(run_path, records)[WHOLE_ROUND], server_bytes, value_count)


@click.command(context_settings={"show_default": True})
@click.argument("python_path", metavar="PYTHON", type=click.Path(exists=True, path_type=Path))
@click.option("--clients", "client_count", type=click.IntRange(min=2), default=50)
@click.option("--repeats", "repeat_count", type=click.IntRange(min=1), default=3)
@click.option("--masked", "is_masked", is_flag=True, help="Compare masked rounds with SecAgg+.")
def main(python_path: Path, client_count: int, repeat_count: int, is_masked: bool) -> None:
    """Run the systems alternately. PYTHON is an interpreter that can import `flwr`."""
    uncompressed = {"upload_bits": UNCOMPRESSED_BITS, "download_bits": UNCOMPRESSED_BITS}
    systems = {
        "Flower": partial(measure_flower, python_path, client_count, round_count=4),
        "Fallowmere": partial(measure_fallowmere, client_count, round_count=20),
        "Fallowmere, uncompressed": partial(measure_fallowmere, client_count, round_count=4, **uncompressed),
    }
    measurements = defaultdict(list)
    if is_masked:
        measure_flower_rounds = partial(measure_secagg, python_path, client_count)
        systems = {
            "Fallowmere": partial(measure_fallowmere, client_count, round_count=20, algorithm="default"),
            "SecAgg+, as many values": lambda: measure_flower_rounds(
                4, measurements["Fallowmere"][-1].value_count
            ),
            "SecAgg+, the whole model": partial(measure_flower_rounds, 1, PARAMETER_COUNT),
        }
    for _ in range(repeat_count):
        for name, measure in systems.items():
            measurements[name].append(measure())
    print_table(
        f"{client_count} clients, {count_cores()} cores; one figure for each run",
        [
            "system",
            "values in an upload",
            "mean seconds a round",
            "worst round",
            "all servers, MB",
            "largest server, MB",
        ],
        [
            (
                name,
                f"{runs[-1].value_count:,}",
                ", ".join(f"{statistics.fmean(run.round_seconds):.3f}" for run in runs),
                f"{max(max(run.round_seconds) for run in runs):.3f}",
                ", ".join(f"{sum(run.server_bytes) / 1e6:.0f}" for run in runs),
                f"{max(max(run.server_bytes) for run in runs) / 1e6:.0f}",
            )
            for name, runs in measurements.items()
        ],
    )


if __name__ == "__main__":
    main()
