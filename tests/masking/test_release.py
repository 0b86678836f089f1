"""One sum for each run and round is ever released, of at least the quorum, and the audit recomputes it."""

from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from benchmarks.privacy.masked_round import MaskedRound
from fallowmere.codec.layout import PayloadError
from fallowmere.masking.envelopes import RoundContext, hash_challenge
from fallowmere.masking.masked_sum import MaskedSum
from fallowmere.masking.release import CaughtUp, ReleaseRule, RoundStored
from fallowmere.masking.sealing import (
    ReleaseTimedOut,
    SealAcknowledged,
    Sealer,
    SealProposed,
    SkipRound,
    Started,
)
from fallowmere.masking.seals import (
    Release,
    ReleaseRefusal,
    ReleaseRequest,
    RoundSecret,
    Seal,
)
from tests.masking.replay import replay_sum
from tests.masking.schedules import BANK_KEYS, LAYOUT, QUORUM, REPLICA_KEYS, World, mask_indicator
from tests.masking.uploads import create_layout, create_upload
from tests.support.mutation import Mutation

SCHEDULE_COUNT, STEP_COUNT = 30, 400
SEALER, RULE = "fallowmere.masking.sealing:Sealer", "fallowmere.masking.release:ReleaseRule"
PLANTED_BUGS = {
    "new leader ignores the stored seal": [
        Mutation(f"{SEALER}._start_round", "event.stored_seal is not None", "False")
    ],
    "leader seals again": [Mutation(f"{SEALER}.handle_event", "case Phase.COLLECTING,", "case _,")],
    "restored round is not skipped": [
        Mutation(f"{SEALER}._start_round", "event.history_id != self._secret.history_id", "False"),
        Mutation(f"{RULE}._find_violation", "secret.history_id != self._history_id", "False"),
    ],
    "replica releases a seal that is only stored": [
        Mutation(
            f"{RULE}.handle_event",
            "request, stored = self._request, self._stored",
            "stored = self._stored; "
            "request = stored and stored.seal and ReleaseRequest(stored.seal.digest, 0, frozenset(range(5)))",
        )
    ],
}

PUBLIC_KEYS = tuple(key.public_key().public_bytes_raw() for key in REPLICA_KEYS[:3])
CONTEXT = RoundContext("run", 1, LAYOUT, hash_challenge(b"challenge"), PUBLIC_KEYS)
SECRET = RoundSecret(CONTEXT, b"challenge", "history")
MAJORITY = frozenset({0, 1})


def run_schedules(replica_count):
    worlds = [World(replica_count, seed) for seed in range(SCHEDULE_COUNT)]
    for world in worlds:
        world.run_faults(STEP_COUNT)
    return worlds


@pytest.mark.parametrize("replica_count", [1, 3, 5])
def test_no_schedule_releases_a_second_sum_and_rounds_resume(replica_count):
    worlds = run_schedules(replica_count)
    assert sum(world.merged_count for world in worlds) > SCHEDULE_COUNT
    assert sum(world.skipped_count for world in worlds) > SCHEDULE_COUNT
    assert all(world.run_without_faults() for world in worlds)


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_planted_second_release_is_caught(name):
    with ExitStack() as stack:
        for mutation in PLANTED_BUGS[name]:
            stack.enter_context(mutation.apply())
        with pytest.raises(AssertionError, match="a second sum was released"):
            run_schedules(3)


def propose_seal(banks):
    uploads, total = [mask_indicator(CONTEXT, bank) for bank in banks], MaskedSum(LAYOUT)
    for upload in uploads:
        total.add_payload(upload.payload)
    return SealProposed(tuple(upload.envelope for upload in uploads), total)


def create_seal(banks):
    proposal = propose_seal(banks)
    return Seal(CONTEXT.digest, proposal.envelopes, proposal.total.to_bytes())


def request_release(seal, acknowledgers=MAJORITY, quorum=QUORUM, history_id="history", replica_index=1):
    rule = ReleaseRule(REPLICA_KEYS[replica_index], BANK_KEYS, quorum)
    assert rule.handle_event(ReleaseRequest(seal.digest, 0, acknowledgers)) is None
    assert rule.handle_event(RoundStored(SECRET, seal)) is None
    return rule.handle_event(CaughtUp(history_id))


def test_replica_answers_once_it_has_the_seal_and_has_caught_up():
    assert list(request_release(create_seal("abc")).mask_sums) == [2]


@pytest.mark.parametrize(
    ("banks", "arguments", "reason"),
    [
        ("abc", {"acknowledgers": frozenset({0, 7})}, "only 1 of 3"),
        ("abc", {"quorum": 4}, "requires 4"),
        ("ab", {"quorum": 1}, "requires 3"),
        ("aab", {}, "3 envelopes of 2 banks"),
        ("abc", {"history_id": "restored"}, "restore"),
    ],
)
def test_replica_refuses_a_release(banks, arguments, reason):
    assert reason in request_release(create_seal(banks), **arguments).reason


def test_replica_refuses_an_invented_bank_and_a_seal_of_another_round():
    seal = create_seal("abc")
    invented = replace(seal, envelopes=(*seal.envelopes[:2], replace(seal.envelopes[2], bank="d")))
    assert "'d' is not signed" in request_release(invented).reason
    assert "not for round 1" in request_release(replace(seal, context_digest=bytes(32))).reason


def start_release(seal):
    sealer = Sealer(SECRET, 0, QUORUM)
    assert sealer.handle_event(Started("history", seal)).seal == seal
    request = sealer.handle_event(SealAcknowledged(MAJORITY))
    assert sealer.handle_event(request_release(seal, replica_index=0)) is None
    assert sealer.handle_event(ReleaseTimedOut()) == request
    return sealer


@pytest.mark.parametrize("has_other_holder", [False, True])
def test_refusal_skips_the_round_unless_another_holder_answers(has_other_holder):
    sealer = start_release(seal := create_seal("abc"))
    assert sealer.handle_event(ReleaseRefusal(seal.digest, "cannot decrypt")) is None
    if has_other_holder:
        assert sealer.handle_event(request_release(seal, replica_index=2)).total.payload_count == 3
    assert sealer.handle_event(ReleaseTimedOut()) == (
        None if has_other_holder else SkipRound("cannot decrypt")
    )


def test_false_total_skips_the_round():
    seal = replace(create_seal("abc"), masked_total=create_seal("abd").masked_total)
    sealer = start_release(seal)
    assert sealer.handle_event(Release(bytes(32), request_release(seal).mask_sums)) is None
    assert "do not belong" in sealer.handle_event(request_release(seal)).reason


def test_leader_does_not_seal_too_few_banks():
    sealer = Sealer(SECRET, 0, QUORUM)
    sealer.handle_event(Started("history", None))
    with pytest.raises(ValueError, match="requires 3"):
        sealer.handle_event(propose_seal("ab"))


@pytest.mark.parametrize("replica_count", [1, 3, 5])
def test_audit_recomputes_the_sum_bit_for_bit(replica_count):
    masked_round = MaskedRound(create_layout(), 2, replica_count, 0)
    uploads = [masked_round.mask_upload(str(seed), create_upload(seed)) for seed in range(4)]
    for upload in uploads:
        masked_round.receive_upload(upload)
    merged, context = masked_round.unmask_total(), masked_round.context
    payloads = {upload.envelope.payload_digest: upload.payload for upload in uploads}
    digests = sorted(payloads)
    replayed = replay_sum(context, digests, payloads, merged.mask_sums)
    assert replayed.to_bytes() == merged.total.to_bytes()
    assert replayed.decode()["direction"].tobytes() == merged.total.decode()["direction"].tobytes()
    for arguments, message in (
        ((digests[1:], payloads, merged.mask_sums), "do not belong"),
        ((digests, payloads | {digests[0]: payloads[digests[1]]}, merged.mask_sums), "missing or damaged"),
        ((digests, payloads, {}), "mask sums for the seeds"),
    ):
        with pytest.raises(PayloadError, match=message):
            replay_sum(context, *arguments)
