"""Turns a view into what a bank uploads: masked, or plain if the round is and the bank allows that."""

import enum
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from fallowmere.client.approvals import Approvals
from fallowmere.client.bank_run import BankRun
from fallowmere.client.trainer_process import TrainerProcess
from fallowmere.codec.payload import is_abstention
from fallowmere.errors import InputError
from fallowmere.events import log_event
from fallowmere.masking.envelopes import EnvelopeError, Masker, RoundContext, verify_envelope
from fallowmere.masking.keys import decode_envelope, encode_envelope
from fallowmere.protocol.refusals import ProtocolViolationError
from fallowmere.runs.approval import DEFAULT_MIN_BANK_COUNT, ApprovalPolicy
from fallowmere.training.client import ClientTrainer
from fallowmere.training.views import View
from fallowmere.transport.identity import CredentialLoader, Credentials
from fallowmere.transport.masking_keys import KeyVerifier, NodeKey, load_bank_key, read_pinned_keys
from fallowmere.transport.signatures import RoundStatement


class Upload(NamedTuple):
    """The fields of a `Pending` payload. Only a masked one has an `envelope`."""

    payload: bytes
    private_state: bytes
    envelope: bytes = b""


class PayloadStatus(enum.Enum):
    """What a bank does with a stored payload that is not stale.

    A forbidden one is not replaced before it is stale, because an aggregator may still hold it.
    """

    ALLOWED = enum.auto()
    FORBIDDEN = enum.auto()
    # A retry has replaced its round's secret, so it can never be merged.
    OBSOLETE = enum.auto()


class UploadBuilder:
    """Computes the uploads of `run`, under the policy that `get_approval` returns at that time."""

    def __init__(
        self,
        run: BankRun,
        trainer: ClientTrainer | TrainerProcess,
        get_approval: Callable[[], ApprovalPolicy],
    ) -> None:
        self._run = run
        self._trainer = trainer
        self._get_approval = get_approval
        self._plain_stages: set[str] = set()
        credentials = run.node.credentials
        self._keys = CredentialLoader(credentials, partial(_load_key, credentials))

    def compute_upload(
        self,
        view: View,
        base: RoundStatement,
        private_state: bytes | None,
        attempt: int,
        work_share: float,
        has_lost_state: bool,
    ) -> Upload | None:
        """Return the upload for the round after `base`, or None if the bank has no finite update.

        A masked upload draws its batches, its rounding and its masks from new secrets, which are not stored.
        No restart, restore or lost disk can therefore make two sums hold the same batches.

        Raises:
            InputError: The round would expose the upload in a way that the bank has not approved.
        """
        context, min_bank_count = self._apply_policy(view, base)
        if context is None:
            plain = self._trainer.train_on_view(view, private_state, attempt, work_share, has_lost_state)
            return None if is_abstention(plain[0]) else Upload(*plain)
        values, next_state = self._trainer.train_masked(view, private_state, work_share, has_lost_state)
        if values is None:
            return None
        key = self._keys.get_current()
        masked = Masker(self._run.node.name, key.private_key, min_bank_count).mask_encoded(context, values)
        return Upload(masked.payload, next_state, encode_envelope(masked.envelope, key.announcement))

    def check_stored_payload(
        self, view: View, base: RoundStatement, encoded_envelope: bytes
    ) -> PayloadStatus:
        """Judge a stored payload for the round after `base` by the present policy, pins and revocations.

        Raises:
            InputError: As `compute_upload` does.
        """
        context, min_bank_count = self._apply_policy(view, base)
        if context is None:
            return PayloadStatus.ALLOWED
        try:
            certified = decode_envelope(encoded_envelope)
            envelope, key = certified.envelope, Ed25519PublicKey.from_public_bytes(certified.key.public_key)
            verify_envelope(context, envelope, {envelope.bank: key})
        except EnvelopeError:
            return PayloadStatus.OBSOLETE
        has_excluded_holder = any(envelope.ciphertexts[index] for index in context.excluded_indices)
        is_allowed = envelope.min_bank_count >= min_bank_count and not has_excluded_holder
        return PayloadStatus.ALLOWED if is_allowed else PayloadStatus.FORBIDDEN

    def _apply_policy(self, view: View, base: RoundStatement) -> tuple[RoundContext | None, int]:
        """Return the round's context, or None if it is plain, and the least number of banks in its sum."""
        approval, stage = self._get_approval(), str(view.stage.__struct_config__.tag)
        min_bank_count = approval.min_bank_count or DEFAULT_MIN_BANK_COUNT
        if view.header.layout.is_masked:
            return self._create_context(view, base), min_bank_count
        if stage not in approval.unmasked_stages or self._requires_masks(stage):
            raise InputError(
                f"round {base.round + 1} of run {self._run.id} is not masked, and the bank's "
                f"unmasked_stages, under [approval] in node.toml, does not list its stage {stage!r}"
            )
        return None, min_bank_count

    def _requires_masks(self, stage: str) -> bool:
        """Remember only a negative answer, so that an edit of the approvals ends a refusal."""
        if stage not in self._plain_stages and Approvals(self._run.node).requires_masks(
            self._run.spec, stage
        ):
            return True
        self._plain_stages.add(stage)
        return False

    def _create_context(self, view: View, base: RoundStatement) -> RoundContext:
        node = self._run.node
        verifier = KeyVerifier(node.credentials, read_pinned_keys(node.bundle_directory))
        try:
            return verifier.create_context(
                base.run_id, base.round + 1, view.header.layout, base.masking, len(node.run.coordinators)
            )
        except ProtocolViolationError as error:
            # A coordinator has signed these keys, so another aggregator would send the same.
            raise InputError(
                f"run {self._run.id}: {error}. If the coordinators were changed, get the current run.toml, "
                "and correct pinned-keys.toml if the bundle has one"
            ) from error


def _load_key(credentials: Credentials) -> NodeKey[Ed25519PrivateKey]:
    key = load_bank_key(credentials)
    log_event("masking_key_loaded", public_key=key.announcement.public_key.hex())
    return key
