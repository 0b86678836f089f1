"""The leader's part in sending a view before its commit ends (journal/round-delivery.md)."""

import secrets
from collections.abc import Sequence

from msgspec.structs import replace

from fallowmere.hashing import Buffer
from fallowmere.protocol.messages import EncryptedView, Grant, RunDirective
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.view_encryption import KEY_BYTES, NONCE_BYTES, encrypt_view

# A smaller blob delays an assignment less than a further message costs.
MIN_EARLY_VIEW_BYTES = 16_000


class EarlyView:
    """The `view` of `record`, whose commit has begun, for the banks of the `grants` in the same write."""

    def __init__(self, record: CommitRecord, view: Buffer, grants: Sequence[Grant]) -> None:
        self._record = record
        self._grants = grants
        self._key = secrets.token_bytes(KEY_BYTES)
        self._ciphertext = encrypt_view(view, self._key, secrets.token_bytes(NONCE_BYTES))
        self._supplied_aggregators: set[str] = set()

    def complete_directive(
        self, aggregator: str, directive: RunDirective, head: CommitRecord
    ) -> RunDirective:
        """Add the ciphertext once before the commit, and the key when the committed `head` names the view."""
        if head.round < self._record.round:
            # An aggregator that lacks `head` is behind, and the ciphertext would queue up on its link.
            if directive.head is not None or aggregator in self._supplied_aggregators:
                return directive
            self._supplied_aggregators.add(aggregator)
            banks = frozenset(grant.bank for grant in self._grants if grant.aggregator == aggregator)
            return replace(directive, encrypted_view=EncryptedView(self._ciphertext, banks))
        is_committed = directive.head is not None and directive.head.view == self._record.view
        if not is_committed or aggregator not in self._supplied_aggregators:
            return directive
        # Few of the granted banks lack the new parts, so the aggregator fetches those after the directive.
        blobs = {digest: blob for digest, blob in directive.blobs.items() if len(blob) < MIN_EARLY_VIEW_BYTES}
        return replace(directive, blobs=blobs, view_key=self._key)
