"""A key holder's running sum of masks, which leaves little to do after the seal."""

from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from fallowmere.masking.layout import MaskedLayout
from fallowmere.masking.seeds import expand_seed
from fallowmere.masking.shares import Share


class TotalState(NamedTuple):
    """A sum of masks, and how often it has that of each pair of bank and seed."""

    share: Share
    counts: Counter[tuple[str, bytes]]


class MaskTotal:
    """Adds the masks that the checks expand anyway, and corrects their sum to any set of masks."""

    def __init__(self, layout: MaskedLayout) -> None:
        self._layout = layout
        self._total = layout.sum_format.create_zeros()
        self._counts: Counter[tuple[str, bytes]] = Counter()
        self._encoded: bytes | None = None

    def get_state(self) -> TotalState:
        """Return the total, for `load_state` in another process."""
        return TotalState(self._total, self._counts)

    def load_state(self, state: TotalState) -> None:
        """Replace the total with `state`."""
        (self._total, self._counts), self._encoded = state, None

    def add_mask(self, bank: str, seed: bytes, share: Share) -> None:
        """Add `share`, the expansion of the `seed` of `bank`, unless the total has it."""
        if not self._counts[bank, seed]:
            self._total.add_share(share)
            self._counts[bank, seed], self._encoded = 1, None

    def encode_sum(self, seeds: Iterable[tuple[str, bytes]]) -> bytes:
        """Return the packed sum of the masks of exactly `seeds`, which are pairs of bank and seed."""
        expected = Counter(seeds)
        if self._encoded is not None and expected == self._counts:
            return self._encoded
        for sign, difference in ((1, expected - self._counts), (-1, self._counts - expected)):
            for _, seed in difference.elements():
                self._total.add_share(expand_seed(self._layout, seed).share, sign)
        self._counts, self._encoded = expected, self._layout.sum_format.pack_share(self._total)
        return self._encoded
