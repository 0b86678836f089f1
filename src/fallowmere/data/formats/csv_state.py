"""What a read of a CSV file has learned, so that rows which are appended to it can be read by themselves."""

import msgspec


class CsvState(msgspec.Struct, frozen=True):
    """The state after the last row. It exists only if no later row can change the meaning of an earlier one.

    Attributes:
        column_marks, is_time: Those of `DecimalMarks`.
        totals, blank_counts: Those of `SubtotalSearch`.
    """

    column_marks: dict[str, str]
    is_time: dict[str, bool]
    totals: list[list[float]]
    blank_counts: list[int]
