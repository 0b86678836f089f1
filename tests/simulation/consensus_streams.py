"""A consensus workload of concurrent masked runs, with the real key holders, envelopes and seals.

Each bank uploads a unit vector, so a readable sum shows its banks. Every leader draws a new cohort.
"""

import asyncio
import hashlib
from collections import Counter, defaultdict
from functools import partial

import numpy as np

from fallowmere.concurrency import Signal, open_task_group
from fallowmere.coordinator.masking import store
from fallowmere.coordinator.masking.epoch_masking import open_epoch_masking
from fallowmere.coordinator.masking.holder import LocalHolder
from fallowmere.hashing import compute_digest
from fallowmere.masking.keys import AnnouncedKey, decode_envelope, derive_holder_key, encode_envelope
from fallowmere.masking.masked_sum import MaskedSum
from fallowmere.masking.sealing import SkipRound
from fallowmere.masking.seals import ReleaseRefusal
from fallowmere.masking.verification import PayloadOpener, Rejection, Verifier
from fallowmere.protocol.records import Contribution
from fallowmere.replication.errors import PeerError
from fallowmere.replication.log.expiries import EXPIRY_PREFIX, Expiries, decode_expiries, encode_expiries
from fallowmere.transport.masking_keys import NodeKey
from tests.masking.schedules import BANK_KEYS, BANKS, LAYOUT, QUORUM, mask_indicator
from tests.simulation.consensus import Workload
from tests.simulation.virtual_loop import current_process

RUN_SLOTS = "ab"
ROUND_COUNT = 8


class UncertifiedKeys:
    """Stands for `KeyVerifier`. The simulation has no certificates."""

    def verify_bank_key(self, certified):
        return BANK_KEYS[certified.envelope.bank]

    def list_valid_holders(self, holders):
        return [index for index, holder in enumerate(holders) if holder.public_key]


class _ObservedHolder(LocalHolder):
    def __init__(self, replica, get_key, on_release):
        super().__init__(replica, get_key, UncertifiedKeys())
        self._on_release = on_release

    async def release_masks(self, request):
        if not isinstance(answer := await super().release_masks(request), ReleaseRefusal):
            self._on_release(request.round.context_digest, request.release.seal_digest)
        return answer


class _ModelHolder:
    def __init__(self, workload, source, target):
        self._call_process = partial(workload.replicas.call_process, source, target)
        self._holders = workload.holders

    def __getattr__(self, method):
        async def answer_request(arguments, replica):
            if replica not in self._holders:
                return PeerError("connection refused")
            return await getattr(self._holders[replica], method)(*arguments)

        return lambda *arguments: self._call_process(partial(answer_request, arguments))


class StreamWorkload(Workload):
    """Leads one run in each of `RUN_SLOTS`, and begins the slot's next run when that has ended.

    Attributes:
        key_versions: A replica that starts with another number here has another masking key.
        skip_reasons: Why each skipped round had no sum.
        retry_count: How many of those the leader would have retried under their number instead.
    """

    def __init__(self, rng, pause_seconds):
        super().__init__(rng, pause_seconds)
        self.holders = {}
        self.key_versions = defaultdict(int)
        self.skip_reasons, self.retry_count = [], 0
        self._released_seals = {}
        self._models = {}
        self._acknowledged_rounds = {}

    def abandon_history(self):
        """Released masks stay released."""
        super().abandon_history()
        self._acknowledged_rounds.clear()

    async def run_coordinator(self, replica):
        name = replica.get_status().report.name
        key = derive_holder_key(hashlib.sha256(f"{name} {self.key_versions[name]}".encode()).digest())
        node_key = NodeKey(key, AnnouncedKey(name, key.public_key().public_bytes_raw()))
        self.holders[replica] = _ObservedHolder(replica, lambda: node_key, self._check_release)
        await super().run_coordinator(replica)

    def _check_release(self, context_digest, seal_digest):
        self.outcome.coverage["release"] += 1
        is_same = self._released_seals.setdefault(context_digest, seal_digest) == seal_digest
        self.check_property("one_sum", is_same, "the masks of a second seal were released")

    async def _run_epoch(self, replica, leadership):
        self._check_leader(leadership)
        self.outcome.coverage["takeover"] += 1
        for (epoch, stream), round_number in list(self._acknowledged_rounds.items()):
            is_kept = epoch > leadership.epoch or replica.get_head_round(stream) >= round_number
            self.check_property(
                "durability", is_kept, f"epoch {leadership.epoch} lacks {stream} {round_number}"
            )
        own_name = current_process.get().name
        holders = {name: _ModelHolder(self, own_name, name) for name in self.replicas.machines}
        holders[own_name] = self.holders[replica]
        async with (
            open_epoch_masking(own_name, replica, leadership, holders, UncertifiedKeys()) as masking,
            open_task_group() as tasks,
        ):
            expiry_lock = asyncio.Lock()
            for slot in RUN_SLOTS:
                tasks.create_task(self._lead_runs(replica, leadership, masking, slot, expiry_lock))
            await leadership.wait_until_lost()
            await leadership.read_head("")

    async def _lead_runs(self, replica, leadership, masking, slot, expiry_lock):
        number = max(sum(stream.startswith(slot) for stream in leadership.list_streams()) - 1, 0)
        while True:
            stream = f"{slot}{number}"
            if await leadership.read_head(stream) is None:
                await self._commit_masked(leadership, masking, None, run_id=stream)
            head = await self._load_head(replica, leadership, stream)
            while head.model is None:
                await asyncio.sleep(self._rng.choice((0.0, 1.0, 2.0)) * self._pause_seconds)
                if not self.is_paused:
                    seal = await self._obtain_sum(masking, head)
                    head = await self._commit_masked(leadership, masking, head, seal=seal)
            await replica.get_blob(head.model)
            entries = await leadership.read_prefix(store.get_run_prefix(stream))
            is_deleted = store.decode_seal(entries, stream) is None
            self.check_property("envelopes_deleted", is_deleted, f"{list(entries)} outlast their round")
            await leadership.write({}, masking.discard_run(stream))
            self.outcome.coverage["ended_run"] += 1
            number += 1
            if kept_count := self.replicas.retention.finished_runs:
                async with expiry_lock:
                    await self._expire_runs(leadership, kept_count)

    async def _expire_runs(self, leadership, kept_count):
        rounds = decode_expiries(await leadership.read_prefix(EXPIRY_PREFIX)).final_rounds
        heads = [await leadership.read_head(item) for item in leadership.list_streams() if item not in rounds]
        heads = sorted((head for head in heads if head.model), key=lambda head: head.log_index)
        if expired := {head.run_id: head.round for head in heads[:-kept_count]}:
            await leadership.write(encode_expiries(Expiries(rounds | expired, legacy_entry_count=0)))

    async def _commit_masked(self, leadership, masking, parent, **changes):
        model = self._rng.randbytes(8) if parent and parent.round + 1 == ROUND_COUNT else None
        record, blobs = self._merge_round(
            leadership,
            parent,
            layout=LAYOUT.source,
            quorum=QUORUM,
            model=model and compute_digest(model),
            **changes,
        )
        if model:
            blobs[record.model] = model
            self._chains[record.state].add(record.model)
            self._models[record.state] = record.model
        record, puts, deletes = await masking.prepare_commit(record)
        record = await self._commit_round(leadership, record, blobs, puts, deletes)
        self._acknowledged_rounds[leadership.epoch, record.run_id] = record.round
        self.acknowledgements.notify()
        return record

    def _check_commit(self, record):
        super()._check_commit(record)
        # Whoever has acknowledged this entry must be able to continue every other run too.
        log = self.replicas.machines[current_process.get().name].storage.log
        heads = {entry.stream: entry for entry in log.list_summaries(0, record.log_index + 1)}
        chains = (self._chains[head.state] for head in heads.values() if not head.is_final)
        self._check_holders(record.log_index, self._chains[record.state].union(*chains))
        self._check_finished_runs([head for head in heads.values() if head.is_final])

    def _check_finished_runs(self, heads):
        """A majority keeps the model of each finished run, and each state unless it may have expired.

        The majorities may differ: a replica fetches the blobs of a finished run in the background.
        """
        heads.sort(key=lambda head: head.offset, reverse=True)
        # Another replica may already know of one more finished run.
        kept_count = (self.replicas.retention.finished_runs or len(heads) + 1) - 1
        streams = {
            digest: head.stream
            for age, head in enumerate(heads)
            for digest in (self._chains[head.state] if age < kept_count else [self._models[head.state]])
        }
        machines = self.replicas.machines.values()
        missing_counts = Counter(item for each in machines for item in self._list_missing(each, set(streams)))
        lost = {streams[digest] for digest, count in missing_counts.items() if 2 * count > len(machines)}
        self.check_property("finished_runs", not lost, f"a majority lacks a blob of the runs {sorted(lost)}")

    async def _obtain_sum(self, masking, head):
        """Return the digest of the next round's seal, or None if the round is skipped."""
        changes = Signal()

        def receive_answer(answer):
            self.check_property("no_rejection", not isinstance(answer, Rejection), answer)
            verifier.receive_opening(answer)
            changes.notify()

        masked_round = masking.create_round(head.run_id, head, QUORUM, receive_answer)
        verifier = Verifier(masked_round.context, masked_round.challenge)
        async with open_task_group() as tasks:
            task = tasks.create_task(masked_round.run())
            if masked_round.stored_seal is not None:
                self.outcome.coverage["completed_seal"] += 1
                result = await masked_round.complete_seal()
            else:
                envelopes, total = self._collect_uploads(masked_round, verifier)
                while len(verifier.accepted) < len(envelopes) and masked_round.skip_reason is None:
                    await changes.wait_until(lambda: len(verifier.accepted) == len(envelopes), 0.5)
                banks = sorted(decode_envelope(encoded).envelope.bank for encoded in envelopes)
                contributions = [Contribution(bank, "", 0) for bank in banks]
                result = await masked_round.seal_round(0, contributions, envelopes, total)
            task.cancel()
        if isinstance(result, SkipRound):
            self.outcome.coverage["skipped_round"] += 1
            self.skip_reasons.append(result.reason)
            self.retry_count += result.keeps_number
            return None
        banks = {contribution.bank for contribution in result.seal.contributions}
        is_exact = np.allclose(result.total.decode()["banks"], [bank in banks for bank in BANKS], atol=1e-3)
        self.check_property("exact_sum", is_exact and len(banks) >= QUORUM, f"the sum is not that of {banks}")
        return result.seal.digest.hex()

    def _collect_uploads(self, masked_round, verifier):
        opener = PayloadOpener(masked_round.context, masked_round.challenge)
        envelopes, total = [], MaskedSum(LAYOUT)
        for bank in self._rng.sample(BANKS, QUORUM):
            envelope, payload = mask_indicator(masked_round.context, bank)
            total.add_payload(payload)
            verifier.add_envelope(envelope)
            verifier.receive_opening(opener.open_payload(envelope, payload)[1])
            envelopes.append(encode_envelope(envelope, AnnouncedKey(bank)))
            masked_round.check_envelope(envelopes[-1])
        return envelopes, total
