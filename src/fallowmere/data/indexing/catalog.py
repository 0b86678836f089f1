"""What a cache knows of each part of its training table, so that an update reads only the new parts.

See journal/incremental-index.md.
"""

import msgspec
import numpy as np

from fallowmere.data.formats.ages import TimeSummary
from fallowmere.data.formats.csv_state import CsvState
from fallowmere.data.indexing.cache import TableCache


class ChunkEntry(msgspec.Struct, array_like=True):
    """A row group of a Parquet file, a CSV file, or one of the parts that were appended to it.

    Attributes:
        key: Equal for chunks that have the same rows. In hexadecimal, it is also the seed of their positions.
        strata, row_counts: The chunk's nonempty strata, and the rows of each.
        positions: For positive and negative rows, where the next sample starts. Each row has a fixed random
            position in [0, 1), and a sample takes an interval of them, which wraps around.
    """

    key: str
    strata: list[int] = []
    row_counts: list[int] = []
    times: TimeSummary | None = None
    positions: tuple[float, float] = (0, 0)


class FileEntry(msgspec.Struct):
    """One file of the table.

    Attributes:
        version: The digest of its `FileVersion`, its partition and the table's format.
        digest: That of its content.
        float32_names: The feature columns that it stores as float32.
        is_indivisible: Whether a value was interpreted on the evidence of the whole file.
        name: Its path in the table.
        ends: The offset at which each chunk of a CSV file ends.
    """

    version: str
    digest: str
    float32_names: list[str]
    chunks: list[ChunkEntry]
    is_indivisible: bool = False
    name: str = ""
    ends: list[int] = []
    end_state: CsvState | None = None


class Catalog(msgspec.Struct):
    """The files of a table, in order.

    Attributes:
        sources: The hashes of each group's source, in each `Spelling`.
        rates: The probability with which a positive and a negative row became a record.
    """

    files: list[FileEntry]
    sources: dict[int, tuple[int, ...]]
    rates: tuple[float, float] = (1, 1)

    @property
    def chunks(self) -> list[ChunkEntry]:
        """The chunks of all files. The origin of a record is an index in this list."""
        return [chunk for file in self.files for chunk in file.chunks]


def read_catalog(cache: TableCache) -> Catalog:
    """Return the catalog of the complete cache of a training table."""
    assert cache.sections.catalog is not None
    start, size = cache.sections.catalog
    return msgspec.msgpack.decode(
        cache.read_section(start, np.dtype("V1"), [(0, size)]).tobytes(), type=Catalog
    )
