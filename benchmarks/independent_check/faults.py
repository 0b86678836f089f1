"""Concurrent, seeded sequences of faults: for coordinators, their workers, aggregators and banks."""

import asyncio
import itertools
import random
import shutil
import signal
import time
from collections import Counter
from collections.abc import Callable
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager
from functools import partial

from benchmarks.independent_check.deployment import AGGREGATORS, ROUNDS, Deployment

RECOVERY_TIMEOUT_SECONDS = 120.0
# Longer than the 1.5 s after which followers replace a silent leader.
OUTAGE_SECONDS = (2.0, 6.0)
SLOW_SERVER_BYTES_PER_SECOND = 300_000
SLOW_BANK_BYTES_PER_SECOND = 20_000
# From this quorum on, each replica opens masks in a child process that runs this module.
MIN_WORKER_QUORUM, WORKER_MODULE = 10, "fallowmere.coordinator.masking.worker"


class FaultInjector:
    """Each public method that takes a node's name is one fault, and returns once it has undone it."""

    def __init__(self, deployment: Deployment, seed: int) -> None:
        self._deployment = deployment
        self._replicas = deployment.coordinators
        self._rng = random.Random(seed)
        # No node starts while another fault kills nodes or changes a disk.
        self._restart_lock = asyncio.Lock()

    async def inject_faults(self, seconds: float, part: tuple[int, int]) -> None:
        """Inject every kind of coordinator fault at least once, and go on for at least `seconds`.

        Args:
            part: With `(k, n)`, only every n-th kind from the k-th on, so that n clusters can share them.
        """
        process_faults = [self.kill, self.pause, self.slow_processor, self.wipe]
        common_faults = [*process_faults, self.slow_links, self.isolate, self.cut_outbound, self.cut_inbound]
        aggregator_faults = [*common_faults, self.cut_one_link]
        bank_faults = [*common_faults, self.roll_back, self.forge_signature, self.export_model]
        bank_faults += [self.wipe_after_upload, self.wipe_behind_stale_aggregator]
        replica_faults = [self.kill_etcd, self.pause_etcd, self.reboot, self.kill_all, self.pause_all_banks]
        if len(self._replicas) == 1:
            replica_faults += [fault for fault in common_faults if fault != self.wipe]
        else:
            replica_faults[:0] = aggregator_faults
            replica_faults += [self.roll_back, self.corrupt, self.cut_aggregators, self.lose_minority]
            replica_faults += [self.kill_and_restart_another, self.kill_and_roll_back_another]
            replica_faults += [self.reboot_all_and_roll_back]
        is_over = asyncio.Event()
        async with asyncio.TaskGroup() as group:
            group.create_task(self._disturb_nodes(AGGREGATORS, aggregator_faults, is_over))
            group.create_task(self._disturb_nodes(self._deployment.real_banks, bank_faults, is_over))
            if self._deployment.rounds["quorum"] >= MIN_WORKER_QUORUM:
                group.create_task(self._disturb_workers(is_over))
            await self._disturb_replicas(replica_faults[part[0] - 1 :: part[1]], seconds)
            is_over.set()
        # Last, when the chain is long: no replica may serve before it has repaired its old deltas.
        for name in self._replicas if len(self._replicas) > 1 else ():
            await self.wait_for_recovery(round_count=0)
            await self._run_fault(self.corrupt_blobs, name)

    async def wait_for_recovery(self, round_count: int) -> str | None:
        """Return the leader once all replicas serve and `round_count` more rounds were served to banks."""
        recorder, started_at = self._deployment.recorder, time.monotonic()
        expected_round = recorder.highest_round + round_count
        while time.monotonic() < started_at + RECOVERY_TIMEOUT_SECONDS:
            statuses = await self._deployment.fetch_statuses()
            phases = [status["replica"]["report"]["phase"] for status in statuses.values()]
            leaders = [name for name, status in statuses.items() if status["leader"]]
            is_healthy = phases.count("serving") == len(self._deployment.unrevoked_replicas) and leaders
            if is_healthy and recorder.highest_round >= expected_round:
                self._deployment.damaged_replicas.clear()
                recorder.add_event("recovery", seconds=time.monotonic() - started_at)
                return leaders[0]
            await asyncio.sleep(0.5)
        recorder.add_event("stall", round=recorder.highest_round, statuses=statuses)
        return None

    async def wait_until(self, get_result: Callable, description: str):
        """Return the first true result of `get_result`, or record a stall with `description`."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while not (result := get_result()) and time.monotonic() < deadline:  # noqa: ASYNC110 (polls processes)
            await asyncio.sleep(0.02)
        if not result:
            self._deployment.recorder.add_event("stall", expected=description)
        return result

    async def kill(self, name: str) -> None:
        """Kill and restart."""
        await self._restart_nodes([name])

    async def kill_all(self, name: str) -> None:
        """Kill every process at once, and restart them."""
        await self._restart_nodes(self._deployment.nodes)

    async def reboot(self, name: str) -> None:
        """Restart without the witness."""
        await self._restart_nodes([name], is_reboot=True)

    async def wipe(self, name: str) -> None:
        """Restart with an empty disk."""
        await self._restart_nodes([name], name, lambda disk: shutil.rmtree(disk, ignore_errors=True))

    async def wipe_after_upload(self, name: str) -> None:
        """Wipe a bank whose payload was just accepted, while the other real clients keep the round open."""
        await self._wait_for_receipt([name])
        others = set(self._deployment.real_banks) - {name}
        with self._hold_links([(bank, aggregator) for bank in others for aggregator in AGGREGATORS]):
            await self.wipe(name)
            await asyncio.sleep(ROUNDS["timeout_seconds"])

    async def wipe_behind_stale_aggregator(self, name: str) -> None:
        """Wipe a bank, which then reaches only an aggregator that has missed rounds."""
        stale_aggregator, *others = self._rng.sample(AGGREGATORS, len(AGGREGATORS))
        with self._hold_links(list_links(stale_aggregator, self._replicas)):
            await self._wait_for_rounds(2)
            with self._hold_links(list_links(name, others)):
                await self.wipe(name)
                await asyncio.sleep(OUTAGE_SECONDS[1])

    async def forge_signature(self, name: str) -> None:
        """Change one bit of the signature in the bank's next assignment."""
        self._deployment.recorder.forgery_targets.add(name)

    async def export_model(self, name: str) -> None:
        """Export the latest model at the bank, beside its running client."""
        deployment = self._deployment
        arguments = deployment.bundles_directory / name, f"--data=data/{name}", "--output=export"
        result = await deployment.run_command("export", *arguments)
        deployment.recorder.add_event("bank_export", exit_code=result.returncode, error=result.stderr)

    async def lose_minority(self, name: str) -> None:
        """Keep a largest minority with `name` down until rounds commit without it."""
        others = self._rng.sample(self._list_other_replicas(name), len(self._replicas) // 2 - 1)
        async with AsyncExitStack() as stack:
            for replica in (name, *others):
                await stack.enter_async_context(self._keep_down(replica))
            await self._wait_for_rounds(3)

    async def kill_and_restart_another(self, name: str) -> None:
        """Keep `name` down until rounds commit after the restart of a second replica, which has a witness."""
        async with self._keep_down(name):
            await self.kill(self._rng.choice(self._list_other_replicas(name)))
            await self._wait_for_rounds(2)

    async def kill_and_roll_back_another(self, name: str) -> None:
        """Leave `name` the only holder of some rounds, and kill it. The other two must wait for it."""
        rolled_back, lagging = self._rng.sample(self._list_other_replicas(name), 2)
        restore_backup = await self._copy_disk(rolled_back)
        async with AsyncExitStack() as stack:
            with self._hold_links(list_links(lagging, self._list_peers(lagging))):
                await self._wait_for_rounds(3)
                await stack.enter_async_context(self._keep_down(name))
                await self._restart_nodes([rolled_back, lagging], rolled_back, restore_backup)
            await asyncio.sleep(2 * OUTAGE_SECONDS[1])

    async def roll_back(self, name: str) -> None:
        """Restart with a disk that is several rounds old."""
        await self._restart_nodes([name], name, await self._back_up_disk(name))

    async def reboot_all_and_roll_back(self, name: str) -> None:
        """Kill every process at once, and restart them without witnesses and with an old disk for `name`."""
        restore_backup = await self._back_up_disk(name)
        await self._restart_nodes(self._deployment.nodes, name, restore_backup, is_reboot=True)

    async def corrupt(self, name: str) -> None:
        """Restart with one changed byte in each blob, the commit log, the mirror and the staged write."""
        await self.corrupt_blobs(name, "commits.*", "mirror.sql*", "staged.*")

    async def corrupt_blobs(self, name: str, *patterns: str) -> None:
        """Restart with one changed byte in each blob, and in each file that matches one of `patterns`."""

        def change_bytes(disk) -> None:
            for path in itertools.chain(*map(disk.glob, ["blobs/*", *patterns])):
                if content := bytearray(path.read_bytes()):
                    content[self._rng.randrange(len(content))] ^= 1
                    path.write_bytes(content)

        await self._restart_nodes([name], name, change_bytes)

    async def pause(self, name: str) -> None:
        """Stop and continue the node, with its etcd member."""
        self._deployment.signal_node(name, signal.SIGSTOP)
        await asyncio.sleep(self._rng.uniform(*OUTAGE_SECONDS))
        self._deployment.signal_node(name, signal.SIGCONT)

    async def slow_processor(self, name: str) -> None:
        """Let the node run for a tenth of the time."""
        for _ in range(round(5 * OUTAGE_SECONDS[1])):
            self._deployment.signal_node(name, signal.SIGSTOP)
            await asyncio.sleep(0.18)
            self._deployment.signal_node(name, signal.SIGCONT)
            await asyncio.sleep(0.02)

    async def slow_links(self, name: str) -> None:
        """Limit the rate of the node's connections."""
        is_bank, rates = name in self._deployment.real_banks, self._deployment.relay.byte_rates
        rates[name] = SLOW_BANK_BYTES_PER_SECOND if is_bank else SLOW_SERVER_BYTES_PER_SECOND
        await asyncio.sleep(OUTAGE_SECONDS[1])
        del rates[name]

    async def pause_all_banks(self, name: str) -> None:
        """Stop every real client until attempts are aborted and contributions go stale."""
        for bank in self._deployment.real_banks:
            self._deployment.signal_node(bank, signal.SIGSTOP)
        await asyncio.sleep(ROUNDS["timeout_seconds"] * (ROUNDS["staleness_limit"] + 4))
        for bank in self._deployment.real_banks:
            self._deployment.signal_node(bank, signal.SIGCONT)

    async def kill_etcd(self, name: str) -> None:
        """Kill only the etcd member."""
        self._signal_etcd(name, signal.SIGKILL)
        await asyncio.sleep(1)

    async def pause_etcd(self, name: str) -> None:
        """Stop and continue only the etcd member."""
        self._signal_etcd(name, signal.SIGSTOP)
        await asyncio.sleep(self._rng.uniform(*OUTAGE_SECONDS))
        self._signal_etcd(name, signal.SIGCONT)

    async def isolate(self, name: str) -> None:
        """Hold all traffic between `name` and the servers. An isolated aggregator keeps its banks."""
        await self._cut_links(list_links(name, self._list_peers(name)))

    async def cut_outbound(self, name: str) -> None:
        """Hold what `name` sends to the servers."""
        await self._cut_links([(name, peer) for peer in self._list_peers(name)])

    async def cut_inbound(self, name: str) -> None:
        """Hold what the servers send to `name`."""
        await self._cut_links([(peer, name) for peer in self._list_peers(name)])

    async def cut_one_link(self, name: str) -> None:
        """Hold the traffic between `name` and one other server of its role."""
        role = self._replicas if name in self._replicas else AGGREGATORS
        peer = self._rng.choice([peer for peer in role if peer != name])
        await self._cut_links(list_links(name, [peer]))

    async def cut_aggregators(self, name: str) -> None:
        """Hold the traffic between `name` and all aggregators until rounds commit without it."""
        with self._hold_links(list_links(name, AGGREGATORS)):
            await self.wait_for_recovery(round_count=2)

    async def _wait_for_rounds(self, round_count: int) -> None:
        recorder = self._deployment.recorder
        expected_round = recorder.highest_round + round_count
        await self.wait_until(lambda: recorder.highest_round >= expected_round, f"round {expected_round}")

    async def _wait_for_receipt(self, banks: list[str]) -> dict:
        events = self._deployment.recorder.events
        start_index = len(events)

        def find_upload() -> dict | None:
            uploads = (event for event in events[start_index:] if event.get("answer") == "accepted")
            return next((upload for upload in uploads if upload["bank"] in banks), None)

        return await self.wait_until(find_upload, f"a receipt for one of {banks}")

    async def _disturb_replicas(self, faults: list, seconds: float) -> None:
        deadline = time.monotonic() + seconds
        for index, fault in enumerate(itertools.cycle(self._rng.sample(faults, len(faults)))):
            if index >= len(faults) and time.monotonic() > deadline:
                return
            if (leader := await self.wait_for_recovery(round_count=1)) is None:
                return
            await asyncio.sleep(self._rng.random())
            # The first pass hits the leader, and later passes hit any replica.
            await self._run_fault(fault, leader if index < len(faults) else self._rng.choice(self._replicas))

    async def _disturb_nodes(self, names: list[str], faults: list, is_over: asyncio.Event) -> None:
        for fault in itertools.cycle(self._rng.sample(faults, len(faults))):
            await asyncio.sleep(self._rng.uniform(1, 6))
            if is_over.is_set():
                return
            await self._run_fault(fault, self._rng.choice(names))

    async def _run_fault(self, fault, name: str) -> None:
        role = "coordinator" if name in self._replicas else "aggregator" if name in AGGREGATORS else "bank"
        self._deployment.recorder.add_event("fault", name=f"{role} {fault.__name__}", node=name)
        await fault(name)

    async def _restart_nodes(
        self, names: list[str], damaged_name: str = "", damage_disk=None, is_reboot: bool = False
    ) -> None:
        async with self._restart_lock:
            await self._deployment.kill_nodes(names)
            for name in names if is_reboot else ():
                self._deployment.delete_witness(name)
            if damage_disk:
                self._deployment.damaged_replicas |= {damaged_name} & set(self._replicas)
                await asyncio.to_thread(damage_disk, self._deployment.get_state_directory(damaged_name))
                # A bank's copy of its meter would otherwise hide an error of the ledger.
                shutil.rmtree(self._deployment.bundles_directory / damaged_name / "usage", ignore_errors=True)
                self._deployment.recorder.add_event("disk_loss", node=damaged_name)
        await asyncio.sleep(self._rng.uniform(0, 2))
        async with self._restart_lock:
            for name in names:
                self._deployment.start_node(name)

    @asynccontextmanager
    async def _keep_down(self, name: str):
        await self._deployment.kill_nodes([name])
        yield
        self._deployment.start_node(name)

    async def _back_up_disk(self, name: str) -> Callable:
        restore_backup = await self._copy_disk(name)
        await self._wait_for_rounds(3)
        return restore_backup

    async def _copy_disk(self, name: str) -> Callable:
        """Copy the disk of `name`, and return a function that restores the copy."""
        disk, backup = (
            self._deployment.get_state_directory(name),
            self._deployment.directory / f"{name}.backup",
        )
        async with self._restart_lock:
            self._deployment.signal_node(name, signal.SIGSTOP)
            await asyncio.sleep(0.1)
            disk.mkdir(exist_ok=True)
            await asyncio.to_thread(
                shutil.copytree, disk, backup, ignore=shutil.ignore_patterns("etcd", ".*")
            )
            self._deployment.signal_node(name, signal.SIGCONT)

        def restore_backup(disk) -> None:
            shutil.rmtree(disk)
            backup.rename(disk)

        return restore_backup

    def _signal_etcd(self, name: str, signal_number: int) -> None:
        self._deployment.signal_child(name, "/etcd", signal_number)

    async def _disturb_workers(self, is_over: asyncio.Event) -> None:
        """Kill or pause one key holder's worker process after another, at any point of a round."""
        signal_worker = partial(self._deployment.signal_child, argument_suffix=WORKER_MODULE)
        for signal_number in itertools.cycle([signal.SIGKILL, signal.SIGSTOP]):
            await asyncio.sleep(self._rng.uniform(2, 8))
            if is_over.is_set():
                return
            if signal_worker(name := self._rng.choice(self._replicas), signal_number=signal_number):
                self._deployment.recorder.add_event("fault", name=f"worker {signal_number.name}", node=name)
                # The coordinator replaces a worker that is silent for 2 s.
                await asyncio.sleep(self._rng.uniform(0.5, 4))
                signal_worker(name, signal_number=signal.SIGCONT)

    async def _cut_links(self, links: list[tuple[str, str]]) -> None:
        with self._hold_links(links):
            await asyncio.sleep(self._rng.uniform(*OUTAGE_SECONDS))

    def _list_other_replicas(self, name: str) -> list[str]:
        return [replica for replica in self._replicas if replica != name]

    def _list_peers(self, name: str) -> list[str]:
        return [server for server in self._replicas + AGGREGATORS if server != name]

    @contextmanager
    def _hold_links(self, links: list[tuple[str, str]]):
        self._deployment.relay.cut_links += Counter(links)
        yield
        self._deployment.relay.cut_links -= Counter(links)


def list_links(name: str, peers: list[str]) -> list[tuple[str, str]]:
    return [link for peer in peers for link in ((name, peer), (peer, name))]
