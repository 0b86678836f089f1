"""A layout with every kind of segment, and seeded uploads for it."""

import numpy as np

from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.masking.planning import PlanSettings, plan_layout
from fallowmere.row_values import RowValues

TABLE_ROW_COUNT, TABLE_WIDTH = 3000, 2
SOURCE = UploadLayout(
    (
        Segment("direction", 3000, 4, 100.0),
        Segment("statistics", 5, 32, 4.0),
        Segment("table", TABLE_ROW_COUNT * TABLE_WIDTH, 16, 100.0, row_capacity=240, table_width=TABLE_WIDTH),
        Segment("empty", 0, 32, 1.0),
    ),
    rotation_seed=7,
)
ROW_SCORES = np.zeros(TABLE_ROW_COUNT, np.float32)


def create_layout(contributor_count=4, estimates=None, round_number=2, source=SOURCE):
    return plan_layout(
        source,
        round_number,
        PlanSettings(contributor_count=contributor_count, min_narrowed_size=0),
        estimates or {},
        {"table": ROW_SCORES},
    )


def create_upload(seed, scale=1.0):
    """Return an upload that is within all limits at a `scale` of 1."""
    rng = np.random.default_rng(seed)
    indices = np.sort(rng.choice(TABLE_ROW_COUNT, 100, replace=False))
    return {
        "direction": scale * rng.standard_normal(3000, np.float32),
        "statistics": scale * rng.uniform(-1, 1, 5).astype(np.float32),
        "table": RowValues(indices, scale * rng.uniform(0.5, 1, (100, TABLE_WIDTH)).astype(np.float32)),
        "empty": np.zeros(0, np.float32),
    }


def expand_table(rows):
    return rows.write_to(np.zeros(TABLE_ROW_COUNT * TABLE_WIDTH, np.float32)).reshape(-1, TABLE_WIDTH)
