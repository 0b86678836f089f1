"""The last phase: all replicas are restored from one old backup, after a rekey and under pinned keys."""

import asyncio
import shutil
import signal

import tomli_w

from benchmarks.independent_check.deployment import AGGREGATORS, Deployment
from benchmarks.independent_check.faults import FaultInjector
from benchmarks.independent_check.relay import create_context
from benchmarks.independent_check.unmasking import RETIRED_DIRECTORY_NAME, read_public_key

_ROUND_COUNT = 6


class RestoreRunner(FaultInjector):
    """Follows docs/recovery.md. Afterwards, the recorder's events are those of the restored history."""

    def __init__(self, deployment: Deployment, seed: int) -> None:
        super().__init__(deployment, seed)
        self._backup_directory = deployment.directory / "backup"
        self._event_count = 0
        self._revocation_list = b""
        self._highest_rounds: dict = {}

    async def back_up_replica(self) -> None:
        """Copy the state directory with the longest log, and the revocations that the bundles have now."""
        deployment, recorder = self._deployment, self._deployment.recorder
        await self.wait_for_recovery(round_count=1)
        for name in self._replicas:
            deployment.signal_node(name, signal.SIGSTOP)
        await asyncio.sleep(0.2)
        newest = max(self._replicas, key=lambda name: len(deployment.read_log(name)))
        ignore = shutil.ignore_patterns("etcd", ".*")
        await asyncio.to_thread(
            shutil.copytree, deployment.get_state_directory(newest), self._backup_directory, ignore=ignore
        )
        self._event_count, self._highest_rounds = len(recorder.events), dict(recorder.highest_rounds)
        self._revocation_list = (deployment.bundles_directory / newest / "revoked.json").read_bytes()
        for name in self._replicas:
            deployment.signal_node(name, signal.SIGCONT)

    async def restore_replicas(self) -> None:
        """Restore the stopped cluster, and commit rounds with an outdated pin on each side in turn."""
        deployment, recorder = self._deployment, self._deployment.recorder
        rekeyed_bank, pinning_bank, *_, ahead_bank = deployment.real_banks
        rekeyed_replica = min(self._replicas, key=lambda name: name in deployment.unrevoked_replicas)
        old_keys = self._read_keys(self._replicas)
        self._pin_keys(self._replicas, self._read_keys(deployment.real_banks))
        await self._replace_keys(rekeyed_replica, rekeyed_bank)
        self._pin_keys(deployment.real_banks, self._read_keys(self._replicas))
        self._abandon_events(ahead_bank)
        self._restore_disks(ahead_bank)
        deployment.unrevoked_replicas[:] = self._replicas
        for name in deployment.nodes:
            deployment.start_node(name)
        await self.wait_for_recovery(round_count=_ROUND_COUNT)
        await self._wait_for_receipt([rekeyed_bank])

        await deployment.kill_nodes([*self._replicas, pinning_bank])
        fields = {"rekeyed_bank": rekeyed_bank, "pinning_bank": pinning_bank}
        recorder.add_event("pin_change", **fields, index=deployment.count_records())
        self._pin_keys(self._replicas, self._read_keys(deployment.real_banks))
        self._pin_keys([pinning_bank], old_keys)
        for name in deployment.nodes:
            deployment.start_node(name)
        await self.wait_for_recovery(round_count=_ROUND_COUNT)
        await self.wait_until(lambda: self._has_merged(rekeyed_bank), f"a round with {rekeyed_bank}")
        await deployment.kill_nodes(deployment.real_banks)
        await asyncio.sleep(3)
        await self.wait_until(
            lambda: len({tuple(deployment.read_log(name)) for name in self._replicas}) == 1, "equal logs"
        )

    def _has_merged(self, bank: str) -> bool:
        return any(f'["{bank}",' in line for line in self._deployment.read_log(self._replicas[0])[-3:])

    async def _replace_keys(self, replica: str, bank: str) -> None:
        deployment = self._deployment
        retired_bundle = deployment.bundles_directory.with_name(RETIRED_DIRECTORY_NAME) / replica
        ignore = shutil.ignore_patterns("state")
        shutil.copytree(deployment.bundles_directory / replica, retired_bundle, ignore=ignore)
        for name in (replica, bank):
            (await deployment.run_command("provision", "rekey", "consortium", name)).check_returncode()
        create_context.cache_clear()

    def _read_keys(self, names: list[str]) -> dict[str, str]:
        return {name: read_public_key(self._deployment.bundles_directory / name).hex() for name in names}

    def _pin_keys(self, names: list[str], keys: dict[str, str]) -> None:
        for name in names:
            (self._deployment.bundles_directory / name / "pinned-keys.toml").write_text(tomli_w.dumps(keys))

    def _abandon_events(self, ahead_bank: str) -> None:
        """Drop the events since the backup, except the bytes that count against the budget."""
        recorder = self._deployment.recorder
        abandoned_events = recorder.events[self._event_count :]
        recorder.events[self._event_count :] = [
            event for event in abandoned_events if event["kind"] in ("bytes", "exit")
        ]
        recorder.add_event(
            "restore",
            ahead_bank=ahead_bank,
            ahead_round=recorder.highest_round,
            revoked_names=[event["node"] for event in abandoned_events if event["kind"] == "revocation"],
            record_count=len((self._backup_directory / "commits.jsonl").read_bytes().splitlines()),
        )
        recorder.highest_rounds.update(self._highest_rounds)

    def _restore_disks(self, ahead_bank: str) -> None:
        """Only the copies on the coordinators' hosts keep the revocations, and one bank the lost rounds."""
        deployment = self._deployment
        for path in deployment.bundles_directory.glob("*/revoked.json"):
            path.write_bytes(self._revocation_list)
        for name in (*self._replicas, *AGGREGATORS, *deployment.real_banks):
            if name != ahead_bank:
                shutil.rmtree(deployment.get_state_directory(name))
                deployment.recorder.add_event("disk_loss", node=name)
        for name in self._replicas:
            shutil.copytree(self._backup_directory, deployment.get_state_directory(name))
