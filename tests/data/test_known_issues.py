"""Expected failures in reading and splitting tables. Each asserts what a user would expect."""

import pytest

from tests.data.test_stable_splits import SCHEMA, create_columns, read_splits

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


def test_shifted_column_moves_no_held_out_row_of_a_table_without_id(tmp_path):
    columns = create_columns()
    before = read_splits(tmp_path / "before", SCHEMA, columns, is_by_identity=True)[1]
    columns["age"] = columns["age"] + 1
    after = read_splits(tmp_path / "after", SCHEMA, columns, is_by_identity=True)[1]
    moved_count = len(before - after)
    assert moved_count == 0, f"training now reads {moved_count} of {len(before)} held-out rows"
