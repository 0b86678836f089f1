"""Provisions a run for separate machines, each of which then runs `benchmarks.performance.host`.

python -m benchmarks.performance.plan RUN_DIR --banks 1000 [--config FILE] HOST...
"""

from pathlib import Path

import click
from msgspec.structs import replace

from fallowmere.cluster.addresses import PortReservations
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.cluster.settings import SimulationSettings, override_settings
from fallowmere.cluster.topology import plan_run
from fallowmere.generator.transactions import SCHEMA
from fallowmere.generator.writer import format_bank_id
from fallowmere.provisioning.provision import provision
from fallowmere.toml_files import encode_toml


@click.command(context_settings={"show_default": True})
@click.argument("run_path", metavar="RUN_DIR", type=click.Path(path_type=Path))
@click.argument("hosts", metavar="HOST...", nargs=-1, required=True)
@click.option("--banks", "bank_count", type=click.IntRange(min=2), required=True)
@click.option("--config", "config_path", type=click.Path(path_type=Path), help="As for `simulate`.")
@click.option("--port", default=8443, help="Of every server; etcd uses the next two.")
def main(
    run_path: Path, hosts: tuple[str, ...], bank_count: int, config_path: Path | None, port: int
) -> None:
    """Put one server on each HOST, coordinators first, in the tree that `simulate` would use."""
    settings = override_settings(SimulationSettings(), config_path, {})
    with PortReservations() as reservations:
        run = plan_run(settings, SCHEMA, [format_bank_id(index) for index in range(bank_count)], reservations)
    if len(hosts) < len(run.servers):
        raise click.UsageError(f"{bank_count} banks need {len(run.servers)} server hosts, not {len(hosts)}")
    free_hosts = iter(hosts)
    run = replace(
        run,
        coordinators=tuple(
            replace(
                server, host=next(free_hosts), port=port, etcd_client_port=port + 1, etcd_peer_port=port + 2
            )
            for server in run.coordinators
        ),
        aggregators=tuple(replace(server, host=next(free_hosts), port=port) for server in run.aggregators),
    )
    run_path.mkdir(parents=True)
    RunDirectory(run_path).config_path.write_bytes(encode_toml(run))
    provision(run, run_path)


if __name__ == "__main__":
    main()
