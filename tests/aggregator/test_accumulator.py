from contextlib import closing

import numpy as np
import pytest

from fallowmere.aggregator.accumulator import Accumulator
from fallowmere.aggregator.payload_readers import PlainReader
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.codec.payload import encode_payload
from fallowmere.hashing import compute_digest
from fallowmere.protocol.bank_messages import Offer
from fallowmere.protocol.records import Contribution
from fallowmere.protocol.refusals import Reason, RefusalError

LAYOUT = UploadLayout((Segment("outer", 3000, 1, 100.0),), rotation_seed=1)
PAYLOADS = {
    f"bank-{seed}": encode_payload(
        LAYOUT, {"outer": np.random.default_rng(seed).standard_normal(3000, "f")}, seed
    )
    for seed in range(12)
}


def create_offer(bank, payload):
    return Offer(bank, "run", 1, "0" * 64, 1, compute_digest(payload), len(payload))


def assert_sum_equals(accumulator, banks):
    expected = IntegerSum(LAYOUT)
    for bank in banks:
        expected.add_payload(PAYLOADS[bank])
    actual = accumulator.copy_sum(Contribution(bank, compute_digest(PAYLOADS[bank]), 0) for bank in banks)
    assert actual.to_bytes() == expected.to_bytes()


@pytest.fixture
def accumulator(tmp_path):
    with closing(Accumulator(1, PlainReader(LAYOUT), tmp_path)) as accumulator:
        for bank in ("bank-0", "bank-1", "bank-2", "bank-1"):
            accumulator.store_payload(create_offer(bank, PAYLOADS[bank]), PAYLOADS[bank])
        accumulator.add_pending_payloads()
        yield accumulator


def test_successive_seals_get_exactly_their_subsets(accumulator):
    for banks in (["bank-0", "bank-1", "bank-2"], ["bank-1"], ["bank-0", "bank-2"]):
        assert_sum_equals(accumulator, banks)


def test_sum_with_an_unknown_contribution_is_refused(accumulator):
    with pytest.raises(RefusalError) as refusal:
        assert_sum_equals(accumulator, ["bank-0", "bank-3"])
    assert refusal.value.reason is Reason.NOT_FOUND


def test_refused_payloads_leave_the_sum_and_the_spool_intact(accumulator):
    garbage = bytes(LAYOUT.payload_size)
    for offer in (create_offer("bank-3", garbage), create_offer("bank-3", PAYLOADS["bank-3"])):
        with pytest.raises(RefusalError) as refusal:
            accumulator.store_payload(offer, garbage)
        assert refusal.value.reason is Reason.MALFORMED
    for bank, payload in PAYLOADS.items():
        accumulator.store_payload(create_offer(bank, payload), payload)
    assert_sum_equals(accumulator, ["bank-2"])
    assert_sum_equals(accumulator, list(PAYLOADS))
