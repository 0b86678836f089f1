"""Names the older blobs that complete a round's view (journal/view-deltas.md). Does not import NumPy."""

from collections.abc import Iterable

import msgspec


class ViewPart(msgspec.Struct, frozen=True, array_like=True):
    """A blob with changes of the view, of which the last was made by `round`."""

    digest: str
    round: int


def select_parts(parts: Iterable[ViewPart], cached_round: int) -> list[str]:
    """Return the digests that a bank lacks if it has the view of `cached_round`, or -1 for none."""
    return [part.digest for part in parts if part.round > cached_round]
