"""The masking of all runs during one leader epoch: the interface that the epoch runner calls."""

from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from fallowmere.concurrency import open_task_group
from fallowmere.coordinator.masking import store
from fallowmere.coordinator.masking.directory import HolderDirectory, HolderKeyVerifier
from fallowmere.coordinator.masking.masked_round import AnswerHandler, MaskedRound
from fallowmere.coordinator.masking.messages import ForwardedOpenings, HolderApi
from fallowmere.masking.abandonment import RoundConditions
from fallowmere.masking.envelopes import hash_challenge
from fallowmere.masking.keys import RoundMasking, create_context, encode_masking
from fallowmere.masking.sealing import Started
from fallowmere.masking.seals import RoundSecret, Seal
from fallowmere.masking.streams import generate_seed
from fallowmere.protocol.records import CommitRecord
from fallowmere.replication.leadership import Leadership
from fallowmere.replication.replica import Replica
from fallowmere.replication.writes import INHERITANCE_KEY, RESIDENT_PREFIX, Entries

_NO_HISTORY_ID = "none"


class PreparedCommit(NamedTuple):
    """A record with its `masking`, and the changes that must be in the write that commits it."""

    record: CommitRecord
    puts: Entries
    deletes: list[str]


class EpochMasking:
    """Draws each round's secret, and opens the round. `entries` are the stored ones of masking."""

    def __init__(self, leadership: Leadership, directory: HolderDirectory, entries: Entries) -> None:
        self._leadership = leadership
        self._directory = directory
        self._entries = entries
        # By run, the latest prepared round and its entries. The caller may never commit it.
        self._prepared: dict[str, tuple[int, Entries]] = {}
        self._open_rounds: dict[str, MaskedRound] = {}

    async def prepare_commit(self, record: CommitRecord) -> PreparedCommit:
        """Prepare `record`, masked or not. Its commit deletes the secret and the envelopes of its round."""
        self._confirm_commit(record.run_id, record.round - 1)
        puts: Entries = {}
        if record.layout.is_masked:
            secret = await self.draw_secret(record, record.quorum)
            record = replace(record, masking=secret.masking)
            puts = store.encode_secret(replace(secret, masking=b""))
        deletes = self._list_keys(record.run_id)
        self._prepared[record.run_id] = record.round, puts
        return PreparedCommit(record, puts | self._directory.take_key_entries(), deletes)

    async def draw_secret(self, head: CommitRecord, quorum: int) -> RoundSecret:
        """Return a new secret for the round after `head`. Wait until a majority of the holders has keys."""
        challenge = generate_seed()
        holders = await self._directory.select_holders()
        masking = encode_masking(RoundMasking(hash_challenge(challenge), holders))
        context = create_context(head.run_id, head.round + 1, head.layout, masking)
        return RoundSecret(context, challenge, self._leadership.history_id, quorum, masking)

    async def adopt_seals(self) -> None:
        """Decide on the open rounds that this history has inherited, as after a reboot of all replicas."""
        if INHERITANCE_KEY not in self._entries:
            return
        for run_id in self._leadership.list_streams():
            await self._write(*store.apply_inheritance(self._entries, run_id, self._leadership.history_id))
        await self._write({}, [INHERITANCE_KEY])

    async def replace_secret(self, secret: RoundSecret, puts: Entries, deletes: Sequence[str]) -> None:
        """Store the `secret` of an open round that has no seal, in one write with `puts` and `deletes`."""
        run_id, entries = secret.context.run_id, store.encode_secret(secret)
        assert store.decode_seal(self._entries, run_id) is None
        old_keys = [key for key in self.discard_run(run_id) if key not in entries]
        self._entries.update(entries)
        await self._leadership.write(
            puts | entries | self._directory.take_key_entries(), [*deletes, *old_keys]
        )

    def discard_run(self, run_id: str) -> list[str]:
        """Forget a run that has ended, and return the keys to delete."""
        self._open_rounds.pop(run_id, None)
        keys = {*self._list_keys(run_id), *self._prepared.pop(run_id, (0, {}))[1]}
        self._entries = {key: value for key, value in self._entries.items() if key not in keys}
        return sorted(keys)

    def create_round(
        self,
        run: str,
        head: CommitRecord,
        quorum: int,
        on_answer: AnswerHandler,
        get_conditions: Callable[[], RoundConditions] = RoundConditions,
    ) -> MaskedRound:
        """Return the round after the committed `head`, which has `masking`. The caller must `run` it."""
        self._confirm_commit(head.run_id, head.round)
        secret = store.decode_secret(self._entries, head.run_id)
        masking = secret.masking if secret and secret.masking else head.masking
        context = create_context(head.run_id, head.round + 1, head.layout, masking)
        if secret is None or secret.context.digest != context.digest:
            # 8324d74 could delete it. A secret of no history is abandoned at once.
            secret = RoundSecret(context, b"", _NO_HISTORY_ID)
        started = Started(self._leadership.history_id, store.decode_seal(self._entries, head.run_id))
        write_seal = partial(self._write_seal, head.run_id)
        masked_round = MaskedRound(
            run, secret, masking, started, quorum, self._directory, write_seal, on_answer, get_conditions
        )
        self._open_rounds[head.run_id] = masked_round
        return masked_round

    def receive_openings(self, forwarded: ForwardedOpenings) -> None:
        """Pass `forwarded` to its round, if that is open."""
        for masked_round in list(self._open_rounds.values()):
            masked_round.receive_openings(forwarded)

    async def _write(self, puts: Entries, deletes: Sequence[str]) -> None:
        if puts or deletes:
            self._entries = {key: value for key, value in self._entries.items() if key not in deletes} | puts
            await self._leadership.write(puts, deletes)

    def _list_keys(self, run_id: str) -> list[str]:
        return [key for key in self._entries if key.startswith(store.get_run_prefix(run_id))]

    def _confirm_commit(self, run_id: str, head_round: int) -> None:
        if (prepared := self._prepared.get(run_id)) and prepared[0] == head_round:
            self.discard_run(run_id)
            self._entries.update(prepared[1])

    async def _write_seal(self, run_id: str, seal: Seal) -> list[str]:
        writes = store.encode_seal(seal, run_id)
        # Recorded first: a cancelled caller's write goes on, and the round must not get another seal.
        for puts in writes:
            self._entries.update(puts)
        for puts in writes[:-1]:
            await self._leadership.write(puts)
        names = await self._leadership.write(writes[-1])
        # The leader has seeds of its own, so it counts among the mirrors that every sum needs.
        await self._leadership.wait_for_mirror()
        return names


@asynccontextmanager
async def open_epoch_masking(
    name: str,
    replica: Replica,
    leadership: Leadership,
    holders: Mapping[str, HolderApi],
    verifier: HolderKeyVerifier,
) -> AsyncIterator[EpochMasking]:
    """Yield the masking of the epoch of `leadership`, which the replica `name` holds."""
    entries = await leadership.read_prefix(RESIDENT_PREFIX)
    directory = HolderDirectory(name, replica, holders, verifier, store.decode_keys(entries))
    async with open_task_group() as tasks:
        task = tasks.create_task(directory.poll_keys())
        masking = EpochMasking(leadership, directory, entries)
        await masking.adopt_seals()
        yield masking
        task.cancel()
