"""The blob format."""

import msgspec
import numpy as np
import pytest

from fallowmere.codec.container import ContainerError, pack_container, unpack_container


class Header(msgspec.Struct):
    round: int


class OtherHeader(msgspec.Struct):
    round: int


ARRAYS = {
    "z": np.arange(6, dtype=np.float32).reshape(2, 3).T,
    "a": np.arange(3, dtype=np.uint8),
    "empty": np.zeros(0, np.float32),
}
BLOB = bytes(pack_container(Header(3), first=ARRAYS, second={}))


def test_round_trip_keeps_values_types_and_order():
    header, groups = unpack_container(bytearray(BLOB), Header)
    assert header == Header(3)
    assert groups["second"] == {}
    assert list(groups["first"]) == list(ARRAYS)
    for name, array in groups["first"].items():
        np.testing.assert_array_equal(array, ARRAYS[name], strict=True)
        assert not array.flags.writeable


def test_blob_of_any_other_length_is_refused():
    for blob in [BLOB[:size] for size in range(len(BLOB))] + [BLOB + b"\0"]:
        with pytest.raises(ContainerError):
            unpack_container(blob, Header)


def test_other_kind_and_version_are_refused():
    with pytest.raises(ContainerError, match="kind is 'Header'"):
        unpack_container(BLOB, OtherHeader)
    with pytest.raises(ContainerError, match="version 99"):
        unpack_container(BLOB[:4] + b"\x63" + BLOB[5:], Header)


def test_corrupt_blob_raises_only_container_error():
    rng = np.random.default_rng(0)
    refusal_count = 0
    for index in rng.integers(len(BLOB), size=2000):
        blob = bytearray(BLOB)
        blob[index] = rng.integers(256)
        try:
            unpack_container(blob, Header)
        except ContainerError:
            refusal_count += 1
    assert refusal_count > 0


def test_object_arrays_are_not_serialized():
    with pytest.raises(msgspec.ValidationError):
        pack_container(Header(0), group={"x": np.array([object()])})


def test_unset_fields_of_a_later_release_change_no_byte():
    fields = [("round", int), *((f"field_{index}", object, msgspec.UNSET) for index in range(20))]
    earlier, later = (msgspec.defstruct("Header", fields[:count]) for count in (1, len(fields)))
    assert pack_container(earlier(3)) == pack_container(later(3))
