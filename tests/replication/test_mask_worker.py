"""A key holder's answers do not depend on its worker process, whenever that fails."""

import asyncio
import signal
from types import SimpleNamespace

import psutil
import pytest

from fallowmere.coordinator.masking import holder as holder_module
from fallowmere.coordinator.masking.holder import LocalHolder
from fallowmere.coordinator.masking.messages import MaskRequest, OpeningRequest, RoundReference
from fallowmere.coordinator.masking.store import encode_seal, encode_secret
from fallowmere.masking.keys import AnnouncedKey, encode_envelope
from fallowmere.masking.mask_opener import MaskOpener
from fallowmere.masking.seals import Release, ReleaseRequest, Seal
from fallowmere.transport.masking_keys import NodeKey
from tests.masking.schedules import REPLICA_KEYS, mask_indicator
from tests.masking.test_release import CONTEXT, SECRET
from tests.simulation.consensus_streams import UncertifiedKeys
from tests.support.processes import select_processes

REFERENCE = RoundReference("run", CONTEXT.run_id, CONTEXT.digest)
ENVELOPES = [mask_indicator(CONTEXT, bank).envelope for bank in "abcd"]
# The first bank is opened and not sealed, and the last is sealed and not opened.
SEAL = Seal(CONTEXT.digest, tuple(ENVELOPES[1:]), b"", tuple(AnnouncedKey(bank) for bank in "bcd"))


def create_holder():
    async def wait_for_value(find_value, is_mirrored):
        return find_value(encode_secret(SECRET) | encode_seal(SEAL, CONTEXT.run_id)[0])

    replica = SimpleNamespace(wait_for_value=wait_for_value, get_history_id=lambda: SECRET.history_id)
    key = NodeKey(REPLICA_KEYS[0], AnnouncedKey("replica-0", CONTEXT.replica_keys[0]))
    return LocalHolder(replica, lambda: key, UncertifiedKeys())


async def collect_answers(holder, before_step=lambda step: None):
    answers = []
    for step, envelopes in enumerate([(), ENVELOPES[:2], ENVELOPES[1:3]]):
        before_step(step)
        encoded = tuple(encode_envelope(envelope, AnnouncedKey(envelope.bank)) for envelope in envelopes)
        answers.append(await holder.open_envelopes(OpeningRequest(REFERENCE, 0, encoded)))
    before_step(len(answers))
    request = ReleaseRequest(SEAL.digest, 0, frozenset({0, 1}))
    return [*answers, await holder.release_masks(MaskRequest(REFERENCE, request))]


def list_workers():
    return select_processes(psutil.Process().children(), "fallowmere.coordinator.masking.worker")


@pytest.fixture
async def expected_answers():
    answers = await collect_answers(create_holder())
    assert isinstance(answers[-1], Release) and not list_workers()
    return answers


@pytest.fixture
async def holder(expected_answers, monkeypatch):
    monkeypatch.setattr(holder_module, "MIN_WORKER_QUORUM", 1)
    yield (holder := create_holder())
    holder.worker.close()
    while list_workers():  # noqa: ASYNC110
        await asyncio.sleep(0.01)


async def test_worker_opens_every_mask(holder, expected_answers, monkeypatch):
    monkeypatch.delattr(MaskOpener, "open_masks")
    assert await collect_answers(holder) == expected_answers


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("failing_step", [1, 2, 3])
async def test_failed_worker_changes_no_answer_and_is_replaced(
    holder, expected_answers, monkeypatch, signal_number, failing_step
):
    def signal_worker(step):
        if step == failing_step:
            (worker,) = list_workers()
            worker.send_signal(signal_number)

    assert await collect_answers(holder, signal_worker) == expected_answers
    monkeypatch.delattr(MaskOpener, "open_masks")
    assert await collect_answers(holder) == expected_answers
