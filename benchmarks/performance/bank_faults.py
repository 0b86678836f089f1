"""Dropout and slowness of the banks on one machine of a run on separate machines."""

import asyncio
import random
import signal
import time
from collections.abc import Mapping
from contextlib import closing
from dataclasses import dataclass

import msgspec

from fallowmere.cluster.faults.reports import PhaseReport
from fallowmere.cluster.supervisor import NodeSupervisor
from fallowmere.failpoints import ClientPhase

# Up to 50 rounds of half a second.
DOWN_SECONDS = (1.0, 25.0)
SLOWDOWN = 10


@dataclass(frozen=True)
class BankFaults:
    """What happens to the banks.

    Attributes:
        dropout: The probability that a bank is killed in the middle of an upload, for `DOWN_SECONDS`.
        slow_share: The share of the banks whose local steps take `SLOWDOWN` times as long.
    """

    dropout: float
    slow_share: float

    @property
    def reported_phases(self) -> frozenset[str]:
        """The phases in which a bank must wait for `BankFaultInjector`."""
        dropout_phases = [ClientPhase.TRANSFER] if self.dropout else []
        slow_phases = [ClientPhase.COMPUTE, ClientPhase.UPLOAD] if self.slow_share else []
        return frozenset(dropout_phases + slow_phases)


class BankFaultInjector:
    """Answers the phase reports of the banks `nodes`."""

    def __init__(self, nodes: Mapping[str, NodeSupervisor], faults: BankFaults) -> None:
        self._nodes = nodes
        self._dropout = faults.dropout
        self._slow_banks = set(sorted(nodes)[: round(faults.slow_share * len(nodes))])
        self._compute_start_times: dict[str, float] = {}

    async def handle_report(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Delay or kill the reporting bank; it continues when the connection closes."""
        with closing(writer):
            if not (line := await reader.readline()):
                return
            report = msgspec.json.decode(line, type=PhaseReport)
            bank, rng = report.node, random.Random(f"{report.node}/{report.round}")
            if report.phase == ClientPhase.COMPUTE and bank in self._slow_banks:
                self._compute_start_times[bank] = time.monotonic()
            elif report.phase == ClientPhase.UPLOAD and bank in self._compute_start_times:
                await asyncio.sleep((SLOWDOWN - 1) * (time.monotonic() - self._compute_start_times.pop(bank)))
            elif report.phase == ClientPhase.TRANSFER and rng.random() < self._dropout:
                async with self._nodes[bank].keep_stopped(signal.SIGKILL):
                    await asyncio.sleep(rng.uniform(*DOWN_SECONDS))
