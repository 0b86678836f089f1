"""Makes the writes after which the replicas delete the states of old finished runs."""

from msgspec.structs import replace

from fallowmere.concurrency import wait_for_event
from fallowmere.coordinator.run_store import RunStore
from fallowmere.events import log_event
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.refusals import RefusalError
from fallowmere.protocol.settings import is_final_round
from fallowmere.replication.leadership import Leadership
from fallowmere.replication.log.expiries import (
    EXPIRY_PREFIX,
    STREAMS_PER_KEY,
    Expiries,
    decode_expiries,
    encode_expiries,
)
from fallowmere.replication.log.index import MIN_LEGACY_KEPT_COUNT
from fallowmere.replication.replica import Replica
from fallowmere.runs.retention import select_expired_streams
from fallowmere.runs.spec import decode_spec

RETRY_SECONDS = 30.0


class RunExpiry:
    """Applies `kept_count`, the leader's `retention.finished_runs`, during one epoch.

    Attributes:
        expiries: The stored ones.
    """

    def __init__(
        self, replica: Replica, leadership: Leadership, store: RunStore, kept_count: int | None
    ) -> None:
        self.expiries = Expiries()
        self._replica = replica
        self._leadership = leadership
        self._store = store
        self._kept_count = kept_count
        self._initial_entry_count = 0
        # By stream and round, the log index of each head that was read, or None if it has not ended its run.
        self._final_indexes: dict[tuple[str, int], int | None] = {}

    async def load_expiries(self) -> None:
        """Read what the earlier epochs have stored. Call it before the first commit of this epoch."""
        self.expiries = decode_expiries(await self._leadership.read_prefix(EXPIRY_PREFIX))
        self._initial_entry_count = head.log_index + 1 if (head := self._replica.head) else 0

    async def run(self) -> None:
        """Expire each run as soon as it is due, until `LeadershipLostError` is raised."""
        while True:
            change = self._store.changes.next_change
            await self._record_legacy_count()
            try:
                while streams := await self._list_due_streams():
                    await self._expire_streams(streams[:STREAMS_PER_KEY])
            except RefusalError as error:
                log_event("expiry_delayed", cause=str(error))
            await wait_for_event(change, RETRY_SECONDS)

    async def _record_legacy_count(self) -> None:
        has_enough_runs = len(self._replica.list_streams()) > MIN_LEGACY_KEPT_COUNT
        if self.expiries.legacy_entry_count is None and has_enough_runs:
            await self._write_expiries(replace(self.expiries, legacy_entry_count=self._initial_entry_count))

    async def _list_due_streams(self) -> list[str]:
        if self._kept_count is None:
            return []
        indexes, streams = {}, self._replica.list_streams()
        for stream in streams:
            if stream in self.expiries.final_rounds:
                continue
            if (index := await self._find_final_index(stream, stream == streams[0])) is not None:
                indexes[stream] = index
        state = await self._store.read_settled_state()
        return select_expired_streams(state, sorted(indexes, key=indexes.__getitem__), self._kept_count)

    async def _find_final_index(self, stream: str, is_provisioned: bool) -> int | None:
        key = stream, self._replica.get_head_round(stream)
        if key not in self._final_indexes:
            head: CommitRecord = await self._replica.get_record(*key)
            # The provisioned run's spec lacks a changed `rounds.count`, and its entry is never dropped.
            is_final = head.model is not None and (is_provisioned or await self._is_final_round(head))
            self._final_indexes[key] = head.log_index if is_final else None
        return self._final_indexes[key]

    async def _is_final_round(self, head: CommitRecord) -> bool:
        """Return False for the round of an interim version, which has a model too."""
        spec = decode_spec((await self._replica.get_record(head.run_id, 0)).spec)
        return is_final_round(spec.rounds.count, head.round, head.metrics)

    async def _expire_streams(self, streams: list[str]) -> None:
        rounds = {stream: self._replica.get_head_round(stream) for stream in streams}
        await self._write_expiries(replace(self.expiries, final_rounds=self.expiries.final_rounds | rounds))
        for stream, round_number in rounds.items():
            log_event("run_expired", run_id=stream, round=round_number)

    async def _write_expiries(self, expiries: Expiries) -> None:
        await self._leadership.write(
            dict(sorted(encode_expiries(expiries).items() - encode_expiries(self.expiries).items()))
        )
        self.expiries = expiries
