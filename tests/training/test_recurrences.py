"""Deltas that omit the arrays which follow from their other arrays."""

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from fallowmere.codec import container
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.layout import UploadLayout
from fallowmere.row_values import RowValues, round_to_bfloat16
from fallowmere.training.state import ServerState
from fallowmere.training.state_deltas import (
    StateDelta,
    StateHeader,
    compact_chain,
    decode_delta,
    encode_delta,
    omit_derived_arrays,
)

HALF = (("a", 0.5),)


def create_header(round_number, **fields):
    return StateHeader("", round_number, UploadLayout((), 0), {}, {}, is_snapshot=not round_number, **fields)


def load_bytes(chain):
    state = ServerState()
    state.apply_chain(chain, None, {})
    return {name: array.tobytes() for name, array in state.get_arrays().items()}


def test_default_algorithm_stores_its_step_and_every_reader_derives_the_same_state(create_simulator):
    simulator = create_simulator()
    server, blobs = simulator.server, [simulator.server.create_initial_round().state, simulator.result.state]
    whole_blobs = list(blobs)
    for _ in range(4):
        total = IntegerSum(simulator.result.layout)
        total.add_payload(simulator.train_bank(simulator.bank_ids[0], simulator.get_view())[0])
        header = decode_delta(server.merge_round(simulator.state, total, 1).state).header
        assert set(header.recurrences) == {"momentum/velocity", "point", "average"}
        # The audit recomputes the round of an earlier release in that release's format.
        whole = server.merge_round(simulator.state, total, 1, replace(header, recurrences=UNSET))
        assert bytes(whole.state[:5]) == b"FMBL\x02" and "point" in decode_delta(whole.state).arrays
        simulator.commit_sum(total)
        assert bytes(simulator.result.state[:5]) == b"FMBL\x03" and simulator.result.view == whole.view
        blobs.append(simulator.result.state)
        whole_blobs.append(whole.state)
        assert load_bytes(blobs) == load_bytes(whole_blobs)
        assert compact_chain(blobs) == compact_chain(whole_blobs)
    assert compact_chain([compact_chain(blobs[:4]), *blobs[4:]]) == compact_chain(blobs)


@pytest.mark.parametrize(
    ("replaced", "candidates", "expected_names"),
    [
        ({"a": [1, 0]}, {"a": HALF}, {"a"}),
        ({"a": [1, -0.0]}, {"a": HALF}, set()),
        ({"a": [1, 0, 0]}, {"a": HALF}, set()),
        ({"b": [1, 0]}, {"a": HALF, "b": HALF}, {"b"}),
        ({"a": [1, 0]}, {"a": (("absent", 1.0),)}, set()),
        ({"a": [1, 0], "b": [0.5, 0]}, {"a": HALF, "b": HALF}, {"a", "b"}),
        ({"a": [1, 0], "b": [0.5, 0]}, {"b": HALF, "a": HALF}, {"b"}),
        ({"a": [7, 7], "b": [3.5, 3.5]}, {"a": HALF, "b": HALF}, {"b"}),
    ],
)
def test_array_is_omitted_only_if_its_recurrence_gives_its_bits(replaced, candidates, expected_names):
    previous = {"a": np.array([2, 0], np.float32), "b": np.zeros(2, np.float32)}
    # The previous value of "a" is spread over a size of zeros and a later row.
    chain = [
        encode_delta(StateDelta(create_header(0, zero_sizes={"a": 2, "b": 2}))),
        encode_delta(
            StateDelta(create_header(1), rows={"a": RowValues(np.arange(1), previous["a"][:1, None])})
        ),
    ]
    arrays = {name: np.array(values, np.float32) for name, values in replaced.items()}
    delta = omit_derived_arrays(StateDelta(create_header(2), arrays), previous, candidates)
    assert arrays.keys() - delta.arrays.keys() == expected_names
    chain.append(encode_delta(delta))
    expected = {name: array.tobytes() for name, array in (previous | arrays).items()}
    assert load_bytes(chain) == load_bytes([compact_chain(chain)]) == expected


def test_compact_format_keeps_every_value_and_an_earlier_reader_refuses_it(monkeypatch):
    values = np.random.default_rng(0).normal(size=1000).astype(np.float32)
    arrays = {"exact": values, "rounded": round_to_bfloat16(values), "bytes": np.zeros(3, np.uint8)}
    rows = {
        name: RowValues(np.array(indices, np.intp), np.ones((len(indices), 2), np.float32))
        for name, indices in {"near": [200, 400], "far": [0, 2**32 - 1], "none": []}.items()
    }
    blob = encode_delta(StateDelta(create_header(1, recurrences={"a": HALF}), arrays, rows))
    decoded = decode_delta(blob)
    np.testing.assert_equal(decoded.arrays, arrays)
    np.testing.assert_equal(
        *({name: vars(item) for name, item in each.items()} for each in (decoded.rows, rows))
    )
    assert len(blob) < 2 * values.nbytes
    monkeypatch.setattr(container, "CONTAINER_FORMAT_VERSION", 2)
    with pytest.raises(container.ContainerError, match="version 3"):
        decode_delta(blob)
