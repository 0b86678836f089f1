"""Finds and signs the committed rounds of any run in the log, at any replica."""

import asyncio
from contextlib import suppress
from functools import partial

from fallowmere.coordinator.rounds import RecordSigner
from fallowmere.coordinator.stored_run import StoredRunCheck
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.replication.replica import Replica
from fallowmere.runs.spec import RunSpec, decode_spec
from fallowmere.transport.signatures import SignedSpec, Signer

POLL_SECONDS = 0.1
MAX_LISTED_RUN_COUNT = 32


class RunIndex:
    """The stream of each run id, read from the first record of each stream."""

    def __init__(self, replica: Replica, stored_run: StoredRunCheck, signer: Signer) -> None:
        self._replica = replica
        self._stored_run = stored_run
        self._signer = signer
        self._streams: dict[str, str] = {}
        self._signed_specs: dict[str, SignedSpec] = {}
        self._lock = asyncio.Lock()

    async def watch_log(self) -> None:
        """Keep `list_head_rounds` complete, until cancelled."""
        while True:
            with suppress(RefusalError):
                await self._index_new_streams()
            await asyncio.sleep(POLL_SECONDS)

    def list_head_rounds(self) -> dict[str, int]:
        """Return the latest committed round here of the first and the latest runs, oldest first."""
        runs = list(self._streams)
        rounds = {
            run: self._replica.get_head_round(self._streams[run])
            for run in (*runs[:1], *runs[-MAX_LISTED_RUN_COUNT:])
        }
        return {run: round_number for run, round_number in rounds.items() if round_number >= 0}

    async def get_record(self, run: str, round_number: int) -> CommitRecord:
        """Return a committed round of `run`, or raise `RefusalError`."""
        record: CommitRecord = await self._replica.get_record(await self._get_stream(run), round_number)
        return record

    async def get_record_signer(self, run: str) -> RecordSigner:
        """Return the function that signs the committed records of `run`, or raise `RefusalError`."""
        if not self._stored_run.is_confirmed:
            raise RefusalError(Reason.UNAVAILABLE, "the stored runs may belong to another deployment")
        if run == self._stored_run.spec.id:
            return partial(self._signer.sign_record, spec=_select_signed_fields(self._stored_run.spec))
        await self._get_stream(run)
        return partial(self._signer.sign_record, spec=self._signed_specs[run])

    async def _get_stream(self, run: str) -> str:
        if run not in self._streams:
            await self._index_new_streams()
        if run not in self._streams:
            reason = Reason.NOT_FOUND if self._streams else Reason.UNAVAILABLE
            raise RefusalError(reason, f"this replica has no committed round of run {run}")
        return self._streams[run]

    async def _index_new_streams(self) -> None:
        async with self._lock:
            streams = self._replica.list_streams()
            indexed_streams = list(self._streams.values())
            if streams[: len(indexed_streams)] != indexed_streams:
                # A forced recovery has truncated the log.
                self._streams, indexed_streams = {}, []
            for stream in streams[len(indexed_streams) :]:
                if stream == streams[0]:
                    # The records of an earlier release name no run.
                    run = (await self._replica.read_head(stream)).spec_id or self._stored_run.spec.id
                else:
                    spec = decode_spec((await self._replica.get_record(stream, 0)).spec)
                    run, self._signed_specs[spec.id] = spec.id, _select_signed_fields(spec)
                self._streams[run] = stream


def _select_signed_fields(spec: RunSpec) -> SignedSpec:
    return SignedSpec(spec.id, spec.key_fingerprint, spec.is_key_declared, spec.name, spec.parent_digest)
