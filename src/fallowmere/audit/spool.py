"""The temporary database in which an audit keeps whatever grows with the history."""

import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from typing import NamedTuple

from fallowmere.errors import FallowmereError

_SCHEMA = """
PRAGMA journal_mode = OFF;
CREATE TABLE chunks (selector TEXT, node INTEGER, content BLOB);
CREATE INDEX chunks_by_selector ON chunks (selector, node);
CREATE TABLE lines (stream TEXT, offset INTEGER, digest TEXT, replicas INTEGER);
CREATE INDEX lines_by_stream ON lines (stream);
CREATE TABLE served_blobs (digest TEXT PRIMARY KEY) WITHOUT ROWID;
"""


class LogLine(NamedTuple):
    """Where a commit record is. `replicas` has one bit for each replica whose log has it."""

    stream: str
    offset: int
    digest: str
    replicas: int


class Spool:
    """Chunks of events by selector and node, the lines of the commit logs, and a set of digests."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection
        self._node_count = 0

    def add_node(self) -> int:
        """Return the number under which a further node stores its chunks."""
        self._node_count += 1
        return self._node_count

    def add_chunk(self, selector: str, node: int, content: bytes) -> None:
        """Append `content` to the chunks of `selector` and `node`."""
        self._connection.execute("INSERT INTO chunks VALUES (?, ?, ?)", (selector, node, content))

    def read_chunks(self, selector: str, node: int) -> Iterator[bytes]:
        """Yield the chunks of `selector` and `node` in order."""
        query = "SELECT content FROM chunks WHERE selector = ? AND node = ? ORDER BY rowid"
        return (content for (content,) in self._connection.execute(query, (selector, node)))

    def has_chunks(self, selector: str, node: int) -> bool:
        """Return whether `read_chunks` yields any."""
        query = "SELECT 1 FROM chunks WHERE selector = ? AND node = ? LIMIT 1"
        return self._connection.execute(query, (selector, node)).fetchone() is not None

    def list_selectors(self, prefix: str) -> list[str]:
        """Return the rest of each selector that begins with `prefix`, in order."""
        query = "SELECT DISTINCT selector FROM chunks WHERE selector GLOB ? ORDER BY selector"
        return [
            selector.removeprefix(prefix) for (selector,) in self._connection.execute(query, (prefix + "*",))
        ]

    def add_line(self, line: LogLine) -> None:
        """Store `line`, which follows those that are stored."""
        self._connection.execute("INSERT INTO lines VALUES (?, ?, ?, ?)", line)

    def list_lines(self, stream: str, replica_bit: int) -> list[LogLine]:
        """Return the lines of `stream` in the log of the replica with `replica_bit`."""
        query = "SELECT * FROM lines WHERE stream = ? AND replicas & ? ORDER BY rowid"
        return [LogLine(*row) for row in self._connection.execute(query, (stream, replica_bit))]

    def add_served_blobs(self, digests: Iterable[str]) -> None:
        """Note that a bank may have received `digests`."""
        rows = ((digest,) for digest in digests)
        self._connection.executemany("INSERT OR IGNORE INTO served_blobs VALUES (?)", rows)

    def is_served_blob(self, digest: str) -> bool:
        """Return whether `add_served_blobs` has had `digest`."""
        query = "SELECT 1 FROM served_blobs WHERE digest = ?"
        return self._connection.execute(query, (digest,)).fetchone() is not None


@contextmanager
def open_spool() -> Iterator[Spool]:
    """Yield an empty spool. What exceeds SQLite's page cache goes to an unnamed file in `TMPDIR`."""
    with closing(sqlite3.connect("")) as connection:
        try:
            connection.executescript(_SCHEMA)
            yield Spool(connection)
        except sqlite3.OperationalError as error:
            raise FallowmereError(
                f"the audit cannot write its temporary file: {error}. Set TMPDIR to a directory with "
                "room for a copy of the event logs"
            ) from error
