"""Payloads that were constructed against the checks of masked uploads, without their author."""

import numpy as np
import pytest

from benchmarks.independent_check.hostile_uploads import ATTACKS, mask_hostile_upload
from benchmarks.privacy.masked_round import MaskedRound
from benchmarks.privacy.masking_checks import ESTIMATES, SOURCE, create_layout
from fallowmere.masking.fixed_point import encode_upload
from fallowmere.masking.streams import KeyStream
from fallowmere.masking.verification import Acceptance, Rejection

CHALLENGE_COUNT = 10


@pytest.mark.parametrize("layout_name", ESTIMATES)
@pytest.mark.parametrize("attack", ATTACKS)
def test_hostile_upload_is_rejected_under_every_challenge(attack, layout_name):
    layout = create_layout(layout_name)
    for seed in range(CHALLENGE_COUNT):
        masked_round, rng = MaskedRound(layout, 2, 3, seed), np.random.default_rng(seed)
        upload = {item.name: rng.standard_normal(item.size, np.float32) / 1000 for item in SOURCE.segments}
        assert isinstance(masked_round.receive_upload(masked_round.mask_upload("honest", upload)), Acceptance)
        masker, stream = masked_round.create_masker("hostile"), KeyStream(bytes([seed]), "test")
        encoded = encode_upload(layout, upload, stream)
        verdict = masked_round.receive_upload(
            mask_hostile_upload(masker, masked_round.context, encoded, attack, stream)
        )
        assert isinstance(verdict, Rejection) and verdict.bank == "hostile"
