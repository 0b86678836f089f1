"""The arithmetic of a key holder: it expands seeds, opens their masks, and keeps their sums."""

from typing import NamedTuple

from fallowmere.masking.checks import NormCheck
from fallowmere.masking.mask_totals import MaskTotal
from fallowmere.masking.seeds import combine_masks, expand_seed


class OpeningTask(NamedTuple):
    """The seeds of one verified envelope by index. Each of `groups` gets one opening."""

    bank: str
    envelope_digest: bytes
    groups: list[dict[int, bytes]]


class MaskOpener:
    """Needs no key and makes no decision, so it can run in another process.

    Attributes:
        totals: The sum of the opened masks, for each of `seed_count` seeds.
    """

    def __init__(self, check: NormCheck, seed_count: int) -> None:
        self.check = check
        self.totals = [MaskTotal(check.layout) for _ in range(seed_count)]

    def open_masks(self, task: OpeningTask) -> list[bytes]:
        """Return the opening of each group of `task`."""
        openings = []
        for group in task.groups:
            masks = {index: expand_seed(self.check.layout, seed) for index, seed in group.items()}
            for index, mask in masks.items():
                self.totals[index].add_mask(task.bank, group[index], mask.share)
            openings.append(self.check.compute_opening(*combine_masks(list(masks.values()))))
        return openings
