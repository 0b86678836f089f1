"""A round that takes many attempts, or more banks than a sum has room for."""

from contextlib import closing

import numpy as np

from fallowmere.aggregator.accumulator import Accumulator
from fallowmere.aggregator.payload_readers import PlainReader
from fallowmere.codec.layout import MAX_CONTRIBUTORS
from fallowmere.codec.payload import encode_payload
from tests.aggregator.test_accumulator import LAYOUT, PAYLOADS, assert_sum_equals, create_offer


def add_payload(accumulator, bank, payload):
    accumulator.store_payload(create_offer(bank, payload), payload)
    accumulator.add_pending_payloads()


def test_stale_payloads_leave_the_sum(tmp_path):
    values = {"outer": np.random.default_rng(0).standard_normal(3000, "f")}
    with closing(Accumulator(1, PlainReader(LAYOUT), tmp_path)) as accumulator:
        for seed in range(MAX_CONTRIBUTORS + 10):
            add_payload(accumulator, f"bank-{seed % 3}", encode_payload(LAYOUT, values, seed))
        for bank in ("bank-0", "bank-1"):
            add_payload(accumulator, bank, PAYLOADS[bank])
        assert_sum_equals(accumulator, ["bank-0", "bank-1"])


def test_payloads_beyond_the_capacity_of_the_sum_can_be_sealed(tmp_path):
    with closing(Accumulator(1, PlainReader(LAYOUT), tmp_path)) as accumulator:
        for index in range(MAX_CONTRIBUTORS):
            add_payload(accumulator, f"other-{index}", PAYLOADS["bank-0"])
        add_payload(accumulator, "bank-1", PAYLOADS["bank-1"])
        assert_sum_equals(accumulator, ["bank-1"])
