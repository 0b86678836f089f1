"""Which runs' missing states `retention.finished_runs` can explain."""

import pytest

from fallowmere.audit.durability import is_finished_run
from fallowmere.protocol.settings import CONVERGED_METRIC
from fallowmere.runs.spec import encode_spec
from tests.runs.states import PROVISIONED_RUN, create_spec
from tests.support.records import create_record


@pytest.mark.parametrize(
    ("model", "has_converged", "round_count", "expected"),
    [(None, 0, None, False), ("interim", 0, None, False), ("final", 1, None, True), ("final", 0, 1, True)],
)
def test_only_a_final_model_finishes_a_run(model, has_converged, round_count, expected):
    first = create_record(None, 1, "state", spec=encode_spec(create_spec(PROVISIONED_RUN)))
    head = create_record(first, 1, "state", model=model, metrics={CONVERGED_METRIC: has_converged})
    assert is_finished_run([first, head], round_count) == expected
