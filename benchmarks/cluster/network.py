"""The reference network of docs/performance.md, as faults of a local cluster."""

from functools import partial
from pathlib import Path

import click

from fallowmere.cluster.faults.schedule import Slow
from fallowmere.cluster.settings import ClusterSettings
from fallowmere.data.files.layout import list_banks

REFERENCE_CLUSTER = ClusterSettings(leaf_count=2)
EAST, CENTRAL, WEST = ("coordinator-1", "leaf-1"), ("coordinator-2", "branch-1"), ("coordinator-3", "leaf-2")
REGION_ROUND_TRIPS = {(EAST, CENTRAL): 0.03, (WEST, CENTRAL): 0.03, (EAST, WEST): 0.06}
SERVER_MEGABITS = 1000
# The round trip in seconds and the Mbit/s of ten consecutive banks.
BANK_LINKS = 3 * [(0.015, 500)] + 4 * [(0.04, 200)] + 3 * [(0.08, 100)]

network_option = click.option(
    "--reference-network", "has_reference_network", is_flag=True, help="Emulate its delays and rates."
)


def create_reference_links(data_directory: Path) -> tuple[Slow, ...]:
    """Return the links among the servers of `REFERENCE_CLUSTER` and the banks of `data_directory`."""
    banks_by_link: dict[tuple[float, int], list[str]] = {}
    for index, bank in enumerate(list_banks(data_directory)):
        banks_by_link.setdefault(BANK_LINKS[index % len(BANK_LINKS)], []).append(bank)
    create_link = partial(Slow, phase="launch")
    return (
        *(
            create_link(target=region, peers=other_region, round_trip_seconds=seconds)
            for (region, other_region), seconds in REGION_ROUND_TRIPS.items()
        ),
        *(
            create_link(target=server, total_megabits_per_second=SERVER_MEGABITS)
            for server in EAST + CENTRAL + WEST
        ),
        *(
            create_link(
                target=tuple(banks),
                peers="servers",
                round_trip_seconds=seconds,
                total_megabits_per_second=rate,
            )
            for (seconds, rate), banks in banks_by_link.items()
        ),
    )
