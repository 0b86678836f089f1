"""Dropout and slowness of the banks on one machine of a run on separate machines."""

import asyncio
import random
import signal
from collections.abc import Mapping
from contextlib import closing
from dataclasses import dataclass

import msgspec

from fallowmere.cluster.faults.reports import PhaseReport
from fallowmere.cluster.supervisor import NodeSupervisor
from fallowmere.failpoints import ClientPhase

# Up to 50 rounds of half a second.
DOWN_SECONDS = (1.0, 25.0)
SLOW_CPU_SHARE = 0.1


@dataclass(frozen=True)
class BankFaults:
    """What happens to the banks.

    Attributes:
        dropout: The probability that a bank is killed in the middle of an upload, for `DOWN_SECONDS`.
        slow_share: The share of the banks that gets only `SLOW_CPU_SHARE` of a processor.
    """

    dropout: float
    slow_share: float

    @property
    def reported_phases(self) -> frozenset[str]:
        """The phases in which a bank must wait for `handle_report`."""
        return frozenset([ClientPhase.TRANSFER] if self.dropout else [])

    async def throttle_banks(self, nodes: Mapping[str, NodeSupervisor]) -> None:
        """Slow down `slow_share` of `nodes` until this is cancelled."""
        slow_banks = sorted(nodes)[: round(self.slow_share * len(nodes))]
        await asyncio.gather(*(nodes[bank].throttle_cpu(SLOW_CPU_SHARE) for bank in slow_banks))

    async def handle_report(
        self, nodes: Mapping[str, NodeSupervisor], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """Kill the reporting bank, or let it continue by closing the connection."""
        with closing(writer):
            if not (line := await reader.readline()):
                return
            report = msgspec.json.decode(line, type=PhaseReport)
            rng = random.Random(f"{report.node}/{report.round}")
            if rng.random() < self.dropout:
                async with nodes[report.node].keep_stopped(signal.SIGKILL):
                    await asyncio.sleep(rng.uniform(*DOWN_SECONDS))
