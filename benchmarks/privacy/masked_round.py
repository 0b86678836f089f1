"""Every party of one masked round in one process, with the CPU time of each."""

import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fallowmere.masking.envelopes import MaskedUpload, Masker, RoundContext, hash_challenge
from fallowmere.masking.fixed_point import Upload
from fallowmere.masking.layout import MaskedLayout
from fallowmere.masking.masked_sum import MaskedSum
from fallowmere.masking.release import CaughtUp, ReleaseRule, RoundStored
from fallowmere.masking.sealing import MergeTotal, SealAcknowledged, Sealer, SealProposed, Started
from fallowmere.masking.seals import RoundSecret
from fallowmere.masking.streams import hash_fields
from fallowmere.masking.verification import Acceptance, PayloadOpener, Rejection, Verifier

HISTORY_ID = "history"
LEADER_INDEX = 0


class MaskedRound:
    """One aggregator, a majority of `replica_count` replicas, and any banks. `seed` fixes all secrets.

    Attributes:
        seconds: The CPU time of each execution of each step.
        byte_counts: The size of each message of each kind.
    """

    def __init__(self, layout: MaskedLayout, round_number: int, replica_count: int, seed: int) -> None:
        self.seconds: defaultdict[str, list[float]] = defaultdict(list)
        self.byte_counts: defaultdict[str, list[int]] = defaultdict(list)
        self._secret_bytes = hash_fields("benchmark", seed, round_number)
        keys = [
            X25519PrivateKey.from_private_bytes(self._derive_secret(index)) for index in range(replica_count)
        ]
        challenge = self._derive_secret("challenge")
        public_keys = tuple(key.public_key().public_bytes_raw() for key in keys)
        self.context = RoundContext("run", round_number, layout, hash_challenge(challenge), public_keys)
        self.secret = RoundSecret(self.context, challenge, HISTORY_ID)
        self.total = MaskedSum(layout)
        self.verifier = Verifier(self.context, challenge)
        self._bank_keys = {}
        with self._time_step("server, start of a round"):
            self._opener = PayloadOpener(self.context, challenge)
        self._rules = [ReleaseRule(key, self._bank_keys, quorum=1) for key in keys[: replica_count // 2 + 1]]
        for rule in self._rules:
            rule.handle_event(CaughtUp(HISTORY_ID))
            rule.handle_event(RoundStored(self.secret, None))

    def create_masker(self, bank: str) -> Masker:
        """Return the bank `bank`, whose key the replicas then know."""
        key = Ed25519PrivateKey.from_private_bytes(self._derive_secret(bank))
        self._bank_keys[bank] = key.public_key()
        return Masker(bank, key, min_bank_count=1)

    def mask_upload(self, bank: str, upload: Upload) -> MaskedUpload:
        """Return what `bank` sends for `upload`."""
        masker = self.create_masker(bank)
        with self._time_step("bank"):
            masked = masker.mask_upload(self.context, upload, self._secret_bytes)
        self.byte_counts["upload"].append(len(masked.payload) + len(msgspec.msgpack.encode(masked.envelope)))
        return masked

    def receive_upload(self, masked: MaskedUpload) -> Acceptance | Rejection:
        """Check `masked`, and keep it in `total` if it is accepted."""
        with self._time_step("aggregator"):
            share, opening = self._opener.open_payload(*masked)
            self.total.add_parsed_payloads([share])
        self.byte_counts["opening"].append(len(msgspec.msgpack.encode(opening)))
        openings = [opening]
        for index, rule in enumerate(self._rules):
            with self._time_step("leader" if index == LEADER_INDEX else "follower"):
                answer = rule.key_holder.open_envelope(masked.envelope, LEADER_INDEX)
            if isinstance(answer, Rejection):
                self.total.subtract_payload(masked.payload)
                return self.verifier.receive_rejection(answer)
            openings += answer
        with self._time_step("leader's verdict"):
            self.verifier.add_envelope(masked.envelope)
            (verdict,) = filter(None, map(self.verifier.receive_opening, openings))
        if isinstance(verdict, Rejection):
            self.total.subtract_payload(masked.payload)
        return verdict

    def unmask_total(self) -> MergeTotal:
        """Seal the accepted uploads, and return their sum."""
        sealer = Sealer(self.secret, LEADER_INDEX, quorum=1)
        sealer.handle_event(Started(HISTORY_ID, None))
        seal = sealer.handle_event(SealProposed(tuple(self.verifier.accepted.values()), self.total)).seal
        self.byte_counts["seal"].append(len(msgspec.msgpack.encode(seal)))
        request = sealer.handle_event(SealAcknowledged(frozenset(range(len(self._rules)))))
        releases = []
        for index, rule in enumerate(self._rules):
            rule.handle_event(RoundStored(self.secret, seal))
            with self._time_step(f"{'leader' if index == LEADER_INDEX else 'follower'}, release of a round"):
                releases.append(rule.handle_event(request))
        with self._time_step("leader, unmasking of a round"):
            (action,) = filter(None, map(sealer.handle_event, releases))
        return action

    def _derive_secret(self, name: object) -> bytes:
        return hash_fields("benchmark secret", self._secret_bytes, name)

    @contextmanager
    def _time_step(self, name: str) -> Iterator[None]:
        start_seconds = time.thread_time()
        yield
        self.seconds[name].append(time.thread_time() - start_seconds)
