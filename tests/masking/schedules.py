"""Seeded schedules of masked rounds on a model of the replicated log, with the real sealer and release rule.

The model has what docs/recovery.md promises. A write counts once etcd has accepted it and a majority has
stored it. A new leader continues from the newest disk of a majority, so it may lose any other write. A
replica with an old disk catches up before it takes part. A restore of all loses acknowledged writes too.
"""

import random
from dataclasses import dataclass, field
from functools import cache, partial
from typing import NamedTuple

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.masking.envelopes import Masker, RoundContext, hash_challenge
from fallowmere.masking.masked_sum import MaskedSum
from fallowmere.masking.planning import PlanSettings, plan_layout
from fallowmere.masking.release import CaughtUp, ReleaseRule, RoundStored
from fallowmere.masking.sealing import (
    MergeTotal,
    Phase,
    ReleaseTimedOut,
    SealAcknowledged,
    Sealer,
    SealProposed,
    SkipRound,
    Started,
    WriteSeal,
)
from fallowmere.masking.seals import Release, ReleaseRequest, RoundSecret, Seal
from tests.masking.replay import ReleaseRecord, find_second_releases

BANKS, QUORUM = "abcde", 3
LAYOUT = plan_layout(
    UploadLayout((Segment("banks", len(BANKS), 32, 1.0),), 0),
    0,
    PlanSettings(contributor_count=len(BANKS)),
    {},
    {},
)
SIGNING_KEYS = {bank: Ed25519PrivateKey.from_private_bytes(bank.encode() * 32) for bank in BANKS}
BANK_KEYS = {bank: key.public_key() for bank, key in SIGNING_KEYS.items()}
REPLICA_KEYS = [X25519PrivateKey.from_private_bytes(bytes([index + 1] * 32)) for index in range(5)]


@cache
def mask_indicator(context, bank):
    """Return the upload of `bank`, a unit vector, so that a sum shows its banks."""
    upload = {"banks": np.array([other == bank for other in BANKS], np.float32)}
    return Masker(bank, SIGNING_KEYS[bank], QUORUM).mask_upload(context, upload, b"secret")


class Entry(NamedTuple):
    """The replicated value after the write `version`, which is a leader's epoch and a counter."""

    version: tuple[int, int]
    secret: RoundSecret
    seal: Seal | None


@dataclass
class Replica:
    entry: Entry
    rule: ReleaseRule | None = None
    is_caught_up: bool = False
    promised_epoch: int = 0
    backups: list[Entry] = field(default_factory=list)


@dataclass
class Leader:
    index: int
    epoch: int
    entry: Entry
    sealer: Sealer | None = None
    acknowledgers: set[int] = field(default_factory=set)


class World:
    """The replicas, every leader that has not noticed its end, and the messages in flight."""

    def __init__(self, replica_count, seed):
        self.rng = random.Random(seed)
        self.releases: list[ReleaseRecord] = []
        self.merged_count = self.skipped_count = 0
        self._majority_size = replica_count // 2 + 1
        self._public_keys = tuple(key.public_key().public_bytes_raw() for key in REPLICA_KEYS[:replica_count])
        self._history_id, self._epoch, self._secret_count = "0", 0, 0
        entry = Entry((0, 0), self._create_secret(1), None)
        self._replicas = [Replica(entry, backups=[entry]) for _ in range(replica_count)]
        self._leaders: list[Leader] = []
        self._messages = []
        self._restart_all()

    def run_faults(self, step_count):
        """Deliver, lose, repeat and reorder messages, between crashes, takeovers and restores."""
        weights = {
            self._deliver_message: 70,
            self._lose_message: 3,
            self._repeat_message: 3,
            self._advance_leader: 14,
            self._elect_leader: 3,
            self._restart_replica: 2,
            self._catch_up_replica: 4,
            self._restore_all: 0.7,
        }
        for step in self.rng.choices(list(weights), list(weights.values()), k=step_count):
            step()

    def run_without_faults(self):
        """Heal everything, and return whether two more rounds are merged."""
        expected_count = self.merged_count + 2
        self._messages.clear()
        self._restart_all()
        for _ in range(10):
            while self._messages:
                self._deliver_message()
            if self.merged_count >= expected_count:
                return True
            self._advance_leader()
        return False

    def _create_secret(self, round_number):
        self._secret_count += 1
        challenge = b"%d" % self._secret_count
        context = RoundContext("run", round_number, LAYOUT, hash_challenge(challenge), self._public_keys)
        return RoundSecret(context, challenge, self._history_id)

    def _deliver_message(self):
        if self._messages:
            self._messages.pop(self.rng.randrange(len(self._messages)))()

    def _lose_message(self):
        if self._messages:
            self._messages.pop(self.rng.randrange(len(self._messages)))

    def _repeat_message(self):
        if self._messages:
            self._messages.append(self.rng.choice(self._messages))

    def _start_process(self, index):
        replica = self._replicas[index]
        replica.rule, replica.is_caught_up = ReleaseRule(REPLICA_KEYS[index], BANK_KEYS, QUORUM), False
        replica.rule.handle_event(RoundStored(replica.entry.secret, replica.entry.seal))
        self._leaders = [leader for leader in self._leaders if leader.index != index]

    def _restart_replica(self):
        """Restart a replica, with an old disk if a majority of the others has caught up."""
        index = self.rng.randrange(len(self._replicas))
        replica = self._replicas[index]
        if sum(other.is_caught_up for other in self._replicas if other is not replica) >= self._majority_size:
            replica.entry = self.rng.choice(replica.backups)
        self._start_process(index)

    def _catch_up_replica(self, index=None):
        index = self.rng.randrange(len(self._replicas)) if index is None else index
        replica = self._replicas[index]
        if not replica.is_caught_up:
            replica.is_caught_up, replica.promised_epoch = True, self._epoch
            self._store_entry(index, max((other.entry for other in self._replicas), key=_get_version))
            self._apply_rule(index, CaughtUp(self._history_id))

    def _restart_all(self):
        for index in range(len(self._replicas)):
            self._start_process(index)
            self._catch_up_replica(index)
        self._elect_leader()

    def _restore_all(self):
        entry = self.rng.choice(self.rng.choice(self._replicas).backups[-4:])
        self._history_id, self._epoch = str(int(self._history_id) + 1), self._epoch + 1
        for replica in self._replicas:
            replica.entry, replica.backups = entry, [entry]
        self._restart_all()

    def _elect_leader(self):
        indices = [index for index, replica in enumerate(self._replicas) if replica.is_caught_up]
        if len(indices) < self._majority_size:
            return
        self._epoch += 1
        voters = self.rng.sample(indices, self._majority_size)
        for index in voters:
            self._replicas[index].promised_epoch = self._epoch
        entry = max((self._replicas[index].entry for index in voters), key=_get_version)
        self._leaders.append(leader := Leader(voters[0], self._epoch, entry))
        self._open_round(leader)

    def _open_round(self, leader):
        leader.sealer = Sealer(leader.entry.secret, leader.index, QUORUM)
        self._apply_sealer(leader, Started(self._history_id, leader.entry.seal))

    def _advance_leader(self):
        """Let a leader propose a random cohort, whatever its phase, and time out."""
        if not self._leaders:
            return
        leader = self.rng.choice(self._leaders[-2:])
        context, total = leader.entry.secret.context, MaskedSum(LAYOUT)
        cohort = self.rng.sample(BANKS, self.rng.randint(QUORUM, len(BANKS)))
        uploads = [mask_indicator(context, bank) for bank in cohort]
        for upload in uploads:
            total.add_payload(upload.payload)
        self._apply_sealer(leader, ReleaseTimedOut())
        self._apply_sealer(leader, SealProposed(tuple(upload.envelope for upload in uploads), total))

    def _apply_sealer(self, leader, event):
        if leader not in self._leaders or leader.sealer is None:
            return
        match action := leader.sealer.handle_event(event):
            case WriteSeal():
                self._write_entry(leader, leader.entry.secret, action.seal)
            case ReleaseRequest():
                self._messages += [
                    partial(self._apply_rule, index, action) for index in range(len(self._replicas))
                ]
            case MergeTotal() | SkipRound():
                assert leader.sealer.phase is Phase.DONE
                self._record_outcome(action)
                leader.sealer = None
                self._write_entry(leader, self._create_secret(leader.entry.secret.context.round + 1), None)

    def _record_outcome(self, action):
        if isinstance(action, SkipRound):
            assert "restore" in action.reason
            self.skipped_count += 1
            return
        banks = {envelope.bank for envelope in action.seal.envelopes}
        np.testing.assert_allclose(
            action.total.decode()["banks"], [bank in banks for bank in BANKS], atol=1e-3
        )
        assert len(banks) >= QUORUM
        self.merged_count += 1

    def _write_entry(self, leader, secret, seal):
        leader.entry, leader.acknowledgers = (
            Entry((leader.epoch, leader.entry.version[1] + 1), secret, seal),
            set(),
        )
        self._messages += [
            partial(self._stage_entry, leader, index, leader.entry) for index in range(len(self._replicas))
        ]

    def _stage_entry(self, leader, index, entry):
        replica = self._replicas[index]
        if (
            replica.is_caught_up
            and leader.epoch >= replica.promised_epoch
            and entry.version >= replica.entry.version
        ):
            self._store_entry(index, entry)
            self._messages.append(partial(self._acknowledge_entry, leader, index, entry))

    def _store_entry(self, index, entry):
        replica = self._replicas[index]
        replica.entry = entry
        replica.backups.append(entry)
        self._apply_rule(index, RoundStored(entry.secret, entry.seal))

    def _acknowledge_entry(self, leader, index, entry):
        if entry is not leader.entry or index in leader.acknowledgers:
            return
        leader.acknowledgers.add(index)
        if len(leader.acknowledgers) != self._majority_size:
            return
        if entry.seal is None:
            self._open_round(leader)
        else:
            self._apply_sealer(leader, SealAcknowledged(frozenset(leader.acknowledgers)))

    def _apply_rule(self, index, event):
        replica = self._replicas[index]
        if (answer := replica.rule.handle_event(event)) is None:
            return
        if isinstance(answer, Release):
            context = replica.entry.secret.context
            assert replica.is_caught_up, "a replica released before it had caught up"
            self.releases.append(ReleaseRecord("run", context.round, context.digest, answer.seal_digest))
            assert not find_second_releases(self.releases), "a second sum was released"
        self._messages += [partial(self._apply_sealer, leader, answer) for leader in self._leaders[-2:]]


def _get_version(entry):
    return entry.version
