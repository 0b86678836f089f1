"""The key stream of a wide round has hundreds of megabytes."""

import tracemalloc

import pytest

from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.masking.checks import NormCheck
from fallowmere.masking.streams import KeyStream
from tests.masking.uploads import create_layout

SEED = bytes(range(32))


@pytest.mark.parametrize("offset", [0, 5, 16, 2_500_003])
def test_stream_from_an_offset_continues_the_whole_stream(offset):
    expected = KeyStream(SEED, "test").read_bytes(offset + 100)[offset:]
    assert KeyStream(SEED, "test", offset).read_bytes(100) == expected


def test_check_that_the_leader_creates_in_its_event_loop_computes_no_sample():
    source = UploadLayout((Segment("direction", 2_000_000, 4, 100.0),), rotation_seed=7)
    layout = create_layout(contributor_count=1024, source=source)
    tracemalloc.start()
    NormCheck(layout, SEED)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes < 1_000_000
