"""A release must not change an opening: a payload that is resent after an upgrade would be opened twice."""

import hashlib

from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.codec.mask_plan import MaskPlan, Part
from fallowmere.masking.checks import NormCheck
from fallowmere.masking.layout import MaskedLayout
from fallowmere.masking.seeds import add_masks

# The size, the unit and the bits of parts that are sampled, that have two passes or four, and that are exact.
SHAPES = ((5000, 1e-3, 8), (3000, 1e-3, 11), (1024, 1e-3, 16), (40, 1e-3, None))


def test_masks_and_openings_are_those_of_8324d74():
    segments = tuple(Segment(f"s{index}", shape[0], 4, 1.0) for index, shape in enumerate(SHAPES))
    parts = tuple(Part(f"s{index}", index, size, 1.0, *rest) for index, (size, *rest) in enumerate(SHAPES))
    layout = MaskedLayout(UploadLayout(segments, rotation_seed=0, masking=MaskPlan(parts, (), 10)))
    mask = add_masks(layout, [b"first", b"second"])

    content = layout.payload_format.pack_share(mask.share) + NormCheck(layout, b"c").compute_opening(*mask)

    assert hashlib.sha256(content).hexdigest()[:16] == "6101b1f0afee9d71"
