"""Hosts many banks in one process. They use the client's router and session, and share one trainer.

Each bank has its own certificate, connection, downloads, masks and envelope. It stores nothing, and
has no budget of its own.
"""

import asyncio
import asyncio.sslproto
import gc
import logging
import random
import time
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from fallowmere.client.bank_run import get_provisioned_run
from fallowmere.client.channel import CHANNEL_ERRORS, get_signed_blob
from fallowmere.client.router import Router
from fallowmere.client.session import open_session
from fallowmere.config import load_node
from fallowmere.events import log_event, open_event_log
from fallowmere.files import raise_descriptor_limit
from fallowmere.masking.envelopes import Masker
from fallowmere.masking.fixed_point import EncodedUpload, encode_upload
from fallowmere.masking.keys import encode_envelope
from fallowmere.protocol import bank_messages as messages
from fallowmere.protocol import participant
from fallowmere.protocol.refusals import RefusalError
from fallowmere.provisioning.provision import get_bundle_directory
from fallowmere.training import client
from fallowmere.training.views import ViewCache
from fallowmere.transport.masking_keys import KeyVerifier, load_bank_key
from fallowmere.transport.signatures import SignatureVerifier

READ_BUFFER_BYTES = 64 * 1024


class UnlimitedMeter:
    """Stands in for a bank's `Meter`."""

    async def wait_for_budget(self, byte_count):
        pass

    def get_connection_delay(self, withheld_bytes=0):
        return 0.0

    def count_bytes(self, byte_count, is_connection_setup=False):
        pass

    def catch_up(self, charges):
        pass

    def discard_usage(self):
        pass


class SharedTrainer:
    """Keeps the latest view that any bank of this process has received, and trains once on each."""

    def __init__(self, node):
        self.run = get_provisioned_run(node)
        self.views = ViewCache()
        self._trainer = self.run.create_trainer()
        self._verifier = KeyVerifier(node.credentials)
        self._private_state = None
        self._updates = {}
        self._lock = asyncio.Lock()

    def receive_view(self, statement, blobs):
        """Advance to the view of `statement`. A bank's `blobs` cover all that this process lacks."""
        if statement.round > self.views.round:
            self.views.update(get_signed_blob(blobs, statement.view), blobs)
            self._updates.clear()

    async def get_update(self, statement):
        """Return the masking context and the upload after `statement`, or None if a later round is known."""
        async with self._lock:
            if statement.round == self.views.round and statement.round not in self._updates:
                update = await asyncio.to_thread(self._compute_update, statement, self.views.get_view())
                self._updates[statement.round] = update
        return self._updates.get(statement.round)

    def _compute_update(self, statement, view):
        layout = view.header.layout
        if not layout.is_masked:
            payload, self._private_state = self._trainer.train_on_view(view, self._private_state)
            return None, payload

        def encode_if_shareable(masked_layout, upload, stream):
            # The words of a residual part hold only independent rounding errors, so each bank must round.
            has_residuals = any(part.is_residual for part in masked_layout.parts)
            return upload if has_residuals else encode_upload(masked_layout, upload, stream)

        with patch.object(client, "encode_upload", encode_if_shareable):
            upload, self._private_state = self._trainer.train_masked(view, self._private_state)
        context = self._verifier.create_context(
            statement.run_id, statement.round + 1, layout, statement.masking, min_holder_count=1
        )
        return None if upload is None else (context, upload)


class HostedBank:
    """Follows the run of `trainer` as the bank `node`. Each assignment takes at least `work_seconds`."""

    def __init__(self, node, trainer, work_seconds):
        self._node = node
        self._trainer = trainer
        self._work_seconds = work_seconds
        self._key = load_bank_key(node.credentials)
        self._verifier = SignatureVerifier(node.credentials)
        self._progress = participant.Progress(job="")
        self._view_round, self._view_digest = -1, None
        self._is_caught_up = False

    async def follow_run(self):
        """Return once the bank has the final model."""
        async with open_session(self._node, UnlimitedMeter()) as session:
            while True:
                channel = await session.wait_for_channel()
                if self._is_caught_up:
                    log_event("bank_moved", bank=self._node.name, aggregator=channel.aggregator)
                request = participant.create_enrollment(
                    self._trainer.run.id,
                    self._progress,
                    self._view_round,
                    self._is_caught_up,
                    self._view_digest,
                )
                with suppress(*CHANNEL_ERRORS):
                    async with session.enroll(channel, request) as enrollment:
                        return await self._follow_notices(enrollment)

    async def _follow_notices(self, enrollment):
        run = self._trainer.run.id
        while True:
            notice, blobs = await enrollment.receive_notice()
            if isinstance(notice, messages.Finished | messages.RunUnavailable):
                return log_event("bank_finished", bank=self._node.name, notice=type(notice).__name__)
            if isinstance(notice, messages.CatchUp):
                self._is_caught_up = True
                self._progress = participant.accept_catch_up(self._progress, notice.round)
                log_event("bank_joined", bank=self._node.name, aggregator=enrollment.channel.aggregator)
                continue
            statement = self._verifier.verify_proof(notice.proof, run)
            if (pending := self._progress.pending) and pending.round == statement.round:
                is_merged = statement.includes(self._node.name, pending.digest)
                self._progress = participant.accept_outcome(self._progress, statement.round, is_merged)
                log_event("bank_outcome", bank=self._node.name, round=statement.round, is_merged=is_merged)
            if isinstance(notice, messages.Prefetch | messages.Assignment):
                self._progress = participant.accept_round(self._progress, statement.round, statement.state)
                self._trainer.receive_view(statement, blobs)
                self._view_round, self._view_digest = statement.round, statement.view
            if isinstance(notice, messages.Prefetch):
                await enrollment.channel.send_request(messages.PrefetchAck(run))
            if isinstance(notice, messages.Assignment):
                await self._answer_assignment(enrollment, notice, statement)

    async def _answer_assignment(self, enrollment, assignment, statement):
        name, run = self._node.name, self._trainer.run.id
        if self._progress.pending is None:
            update, _ = await asyncio.gather(
                self._trainer.get_update(statement), asyncio.sleep(self._work_seconds)
            )
            if update is None or enrollment.channel.is_cancelled(run, statement.round + 1):
                return await enrollment.decline_assignment()
            (context, payload), envelope = update, b""
            if context:
                masker = Masker(name, self._key.private_key, min_bank_count=1)
                mask = masker.mask_encoded if isinstance(payload, EncodedUpload) else masker.mask_upload
                masked = mask(context, payload)
                payload, envelope = masked.payload, encode_envelope(masked.envelope, self._key.announcement)
            self._progress = participant.add_pending(
                self._progress, statement.state, assignment.attempt, payload, b"", envelope
            )
        pending, answer = self._progress.pending, "accepted"
        try:
            offer = participant.create_offer(name, run, pending, assignment.grant)
            await enrollment.upload_payload(offer, pending.payload)
        except RefusalError as error:
            answer = error.reason
        return log_event("bank_upload", round=pending.round, size=len(pending.payload), answer=answer)


def host_banks(run_path: Path, names, data_directory, output_directory, barrier, start_time, options):
    """Run the banks `names` on the tables in `data_directory`, and log their events in `output_directory`.

    They connect when all processes have passed `barrier` and the wall time `start_time` has come.
    """

    has_started, maintain_channel = asyncio.Event(), Router.maintain_channel
    connection_slots = asyncio.Semaphore(options["concurrency"] or len(names))

    async def connect_after_start(router):
        # The bank has loaded its credentials by now, which takes longer than to connect.
        await has_started.wait()
        await asyncio.sleep(random.uniform(0, options["ramp_seconds"]))
        await connection_slots.acquire()
        connected = asyncio.create_task(router.wait_for_channel())
        connected.add_done_callback(lambda _: connection_slots.release())
        await maintain_channel(router)

    async def follow_runs():
        first = load_node(
            get_bundle_directory(run_path, names[0]),
            data_directory=data_directory,
            state_directory=output_directory,
        )
        trainer, tasks = SharedTrainer(first), []
        for name in names:
            node = replace(first, name=name, bundle_directory=get_bundle_directory(run_path, name))
            bank = HostedBank(node, trainer, options["work_seconds"])
            tasks.append(asyncio.create_task(bank.follow_run()))
            await asyncio.sleep(0)
        await asyncio.to_thread(barrier.wait)
        await asyncio.sleep(start_time - time.time())
        # A collection would stall thousands of banks at once, which separate machines never do.
        gc.disable()
        log_event("banks_started", bank_count=len(names))
        has_started.set()
        done, _ = await asyncio.wait(tasks, timeout=options["seconds"], return_when=asyncio.FIRST_EXCEPTION)
        log_event("banks_stopped", cpu_seconds=time.process_time())
        for task in done:
            task.result()

    raise_descriptor_limit()
    output_directory.mkdir(parents=True)
    open_event_log(output_directory)
    logging.getLogger("fallowmere.client").setLevel(logging.ERROR)
    asyncio.sslproto.SSLProtocol.max_size = READ_BUFFER_BYTES
    # As in a client process. The threads of BLAS would otherwise spin after each product of the masking.
    with patch.object(Router, "maintain_channel", connect_after_start), threadpool_limits(1, "blas"):
        asyncio.run(follow_runs())
