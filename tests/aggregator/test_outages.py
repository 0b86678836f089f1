"""Banks stay at their aggregator while no aggregator has a leader, and leave it once another has one."""

import asyncio
import signal
import socket
from pathlib import Path

from tests.support.bundles import HOST
from tests.support.proxied_deployment import BANKS, FAULTS


def count_connections(port):
    """Return the established connections that the server at `port` has accepted."""
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    # Other tests may use the same port number on other loopback addresses.
    address = f"{socket.inet_aton(HOST)[::-1].hex().upper()}:{port:04X}"
    # The file is no snapshot, so it can list a connection twice.
    return len({row[2] for row in rows if row[1] == address and row[3] == "01"})


async def test_banks_open_no_connection_without_a_leader_and_move_to_where_it_returns(deployment, stack):
    (proxy,) = await deployment.start_run(
        stack, [("leaf", "coordinator-0")], [*deployment.server_roles, *BANKS]
    )

    def list_choices():
        return [deployment.list_events(bank, "aggregator_chosen")[-1]["aggregator"] for bank in BANKS]

    await deployment.wait_until(lambda: list_choices() == ["leaf", "leaf"])
    await deployment.wait_for_commits()
    await deployment.stop_process("coordinator-0", signal.SIGKILL)
    await asyncio.sleep(8)
    # That of the leaf, which asks whether the root has a leader.
    assert count_connections(deployment.aggregators[0].port) == 1
    vars(proxy).update(FAULTS["cut"])
    deployment.start_member("coordinator-0")
    await deployment.wait_for_commits()
    assert list_choices() == ["root", "root"]
