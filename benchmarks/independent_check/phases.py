"""The scripted phases before and after the random faults: forced refusals, and revocations."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from cryptography import x509

from benchmarks.independent_check.deployment import AGGREGATORS
from benchmarks.independent_check.faults import RECOVERY_TIMEOUT_SECONDS, FaultInjector, list_links


class PhaseRunner(FaultInjector):
    """Provokes by construction what random faults would provoke only sometimes."""

    async def force_budget_refusal(self, exhaust_budget: Callable) -> None:
        """Let the idle bank use up its budget in a round that lacks its quorum, so that the base stays.

        It has sent no payload, so the refusals `rejected` and `conflict` cannot precede `budget_exceeded`.
        """
        with self._hold_links([(bank, name) for bank in self._deployment.real_banks for name in AGGREGATORS]):
            await asyncio.wait_for(exhaust_budget(), RECOVERY_TIMEOUT_SECONDS)
        self._deployment.idle_banks.clear()

    async def force_rejection(self) -> None:
        """Let the scripted banks go on offering after a hostile payload, in a round that needs them."""
        deployment = self._deployment
        async with self._require_scripted_banks():
            deployment.forces_rejection = True
            await self._wait_for_refusal("rejected")
        deployment.forces_rejection = False
        await self._wait_for_rounds(1)

    async def force_skipped_round(self) -> None:
        """Leave two rounds to a bare quorum with the scripted banks, which report tiny norms.

        The default algorithm declares all its norm limits, so only the others skip such a round.
        """
        deployment = self._deployment
        await self.wait_for_recovery(round_count=1)
        async with self._require_scripted_banks():
            deployment.forces_skipped_round = True
            await self._wait_for_rounds(2)
            await self._wait_for_refusal("stale")
        deployment.forces_skipped_round = False

    async def revoke_bank_unknown_to_aggregators(self) -> None:
        """Revoke a bank whose payload is in the open round, so that only the leader can leave it out."""
        deployment = self._deployment
        await self.wait_for_recovery(round_count=1)
        deployment.forces_plain_uploads = True
        # The scripted banks alone are fewer than the quorum.
        with self._hold_links([(bank, name) for bank in deployment.real_banks for name in AGGREGATORS]):
            await asyncio.sleep(1)
            uploads = [event for event in deployment.recorder.events if event.get("answer") == "accepted"]
            bank = next(
                event["bank"] for event in uploads[::-1] if event["bank"] in deployment.scripted_banks
            )
            certificate = (deployment.bundles_directory / bank / "certificate.pem").read_bytes()
            deployment.relay.hidden_serial = x509.load_pem_x509_certificate(
                certificate
            ).serial_number.to_bytes(8)
            await self._revoke_names([bank])
        record_count = deployment.count_records()
        marker = f'"spec_id":"{deployment.recorder.provisioned_run}"'
        await self.wait_until(
            lambda: any(
                marker in line for name in self._replicas for line in deployment.read_log(name)[record_count:]
            ),
            f"a round after record {record_count}",
        )
        deployment.relay.hidden_serial, deployment.forces_plain_uploads = b"", False

    async def revoke_members(self) -> None:
        """Revoke a bank and an aggregator while it is cut off, restart everything, and revoke the leader."""
        deployment, aggregator = self._deployment, AGGREGATORS[-1]
        await self.wait_for_recovery(round_count=1)
        upload = await self._wait_for_receipt(deployment.scripted_banks)
        with self._hold_links(list_links(upload["aggregator"], self._replicas)):
            await self._revoke_names([upload["bank"], aggregator])
        await self.wait_for_recovery(round_count=3)
        await self.kill_all(aggregator)
        deployment.recorder.add_event("restart_after_revocation")
        if (leader := await self.wait_for_recovery(round_count=3)) and len(self._replicas) > 1:
            await self._revoke_names([leader])
            # Rounds from before the revocation may still be on their way to the banks.
            await self._wait_for_rounds(1)
            deployment.unrevoked_replicas.remove(leader)

    @asynccontextmanager
    async def _require_scripted_banks(self) -> AsyncIterator[None]:
        """Hold so many real banks that a quorum needs every scripted one that has joined."""
        deployment = self._deployment
        # A bank whose hostile payload was rejected in the open round would make its quorum impossible.
        deployment.forces_plain_uploads = True
        await self._wait_for_rounds(2)
        scripted_count = len(deployment.scripted_banks) - len(deployment.idle_banks)
        held_banks = deployment.real_banks[deployment.rounds["quorum"] - scripted_count :]
        with self._hold_links([(bank, name) for bank in held_banks for name in AGGREGATORS]):
            yield
        deployment.forces_plain_uploads = False

    async def _wait_for_refusal(self, reason: str) -> None:
        events = self._deployment.recorder.events
        await self.wait_until(lambda: any(item.get("reason") == reason for item in events), f"{reason!r}")

    async def _revoke_names(self, names: list[str]) -> None:
        deployment = self._deployment
        (await deployment.run_command("provision", "revoke", "consortium", *names)).check_returncode()
        last_index = deployment.count_records() - 1
        for name in names:
            deployment.recorder.add_event("revocation", node=name, index=last_index)
