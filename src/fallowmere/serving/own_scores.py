"""Reads a bank's own scores, and pairs them with the evaluated rows by an id or by position."""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from blake3 import blake3
from numpy.typing import NDArray

from fallowmere.data.files.snapshot import TableSnapshot, take_snapshot
from fallowmere.data.formats.columns import (
    ColumnError,
    convert_numbers,
    convert_precise_numbers,
    encode_categories,
    find_regular_texts,
    get_scalar_column,
)
from fallowmere.data.formats.tables import (
    Batch,
    DuplicateColumnError,
    TableFile,
    list_column_names,
    read_batches,
)
from fallowmere.data.held_out import rank_id_name
from fallowmere.data.schema import Schema, normalize_column_name
from fallowmere.errors import InputError
from fallowmere.plurals import format_count
from fallowmere.serving.evaluate import EvaluationRows
from fallowmere.serving.id_join import IdColumn, JoinError, join_scores
from fallowmere.serving.score_chunks import (
    SpilledVector,
    StoredVector,
    iterate_chunks,
    select_rows,
    store_parts,
)


def read_own_scores(
    rows: EvaluationRows, row_count: int, path: Path, column_name: str, key_name: str | None = None
) -> StoredVector:
    """Return the score in the table `path` of each of the `row_count` `rows`.

    They are joined on `key_name`, or else on an id that both tables have. Without one, their order decides.
    """
    table = take_snapshot(path)
    parts = (_convert_scores(batch, column_name) for batch in read_batches(table, [column_name]))
    scores = store_parts(parts, np.float64)
    pairing = _Pairing(rows, row_count, table, scores)
    # That is several times as fast as a join.
    if isinstance(scores, SpilledVector) and pairing.is_in_order(column_name, key_name):
        return scores
    return pairing.join_rows(key_name) if key_name else pairing.pair_scores(column_name)


def _convert_scores(batch: Batch, name: str) -> NDArray[np.float64]:
    scores = convert_precise_numbers(batch, name)
    if not (is_finite := np.isfinite(scores)).all():
        raise ColumnError(batch, name, int(is_finite.argmin()), "a finite score")
    return scores


@dataclass(frozen=True)
class _Pairing:
    """Pairs the `values` of the table `scores` with `rows`. A result has the score of each row."""

    rows: EvaluationRows
    row_count: int
    scores: TableSnapshot
    values: StoredVector

    @property
    def score_count(self) -> int:
        """The number of rows of `scores`."""
        return len(self.values)

    def is_in_order(self, score_name: str, key_name: str | None) -> bool:
        """Return True if one pass in bounded memory shows that each score belongs to the row at its index."""
        if self.rows.mask is not None or self.score_count != self.row_count:
            return False
        names, schema = [key_name] if key_name else self._list_shared_names(score_name), self.rows.schema
        has_id = key_name or any(
            _is_same_name(name, schema.id) if schema.id else rank_id_name(normalize_column_name(name)) == 0
            for name in names
        )
        # Without an id, a further column could be one under another name. `predict` may add `alert`.
        known_names = set(map(normalize_column_name, (*names, score_name, "alert")))
        if not has_id and set(map(normalize_column_name, self._list_score_names(score_name))) - known_names:
            return False
        with suppress(pa.ArrowException, ColumnError, DuplicateColumnError):
            return all(
                _digest_texts(_read_texts(self.rows.read_batches([name]), name))
                == _digest_texts(_read_texts(read_batches(self.scores, [name]), name))
                for name in names
            )
        return False

    def pair_scores(self, score_name: str) -> StoredVector:
        """Use the declared id, or the columns with an id's name, or those that identify every row."""
        schema, names = self.rows.schema, self._list_shared_names(score_name)
        declared_names = [name for name in names if schema.id and _is_same_name(name, schema.id)]
        roles = set(map(normalize_column_name, (*schema.numeric, schema.label, schema.source)))
        ranks = {
            name: rank_id_name(key) for name in names if (key := normalize_column_name(name)) not in roles
        }
        id_names = declared_names or [name for name, rank in ranks.items() if rank == 0]
        joins = {name: self.join_rows(name) for name in id_names}
        for name in () if joins else (name for name, rank in ranks.items() if rank == 1):
            if self._identifies_rows(name):
                joins[name] = self.join_rows(name)
        if not joins:
            return self._check_order(names, score_name)
        first, *others = joins.values()
        chunks = (chunk for other in others for chunk in iterate_chunks(first, other))
        if not all(np.array_equal(left, right) for left, right in chunks):
            raise InputError(
                f"the columns {list(joins)} pair the rows of {self.scores.path} differently with those of "
                f"{self.rows.path}; name the id with --key"
            )
        return first

    def join_rows(self, name: str) -> StoredVector:
        """Join on the column `name` in bounded memory. Its values may repeat if they are already in order."""
        # Ids that differ only in the case of A-Z are distinct if both tables spell them alike.
        with suppress(JoinError):
            return self._join_on_spelling(name, keeps_case=True)
        return self._join_on_spelling(name, keeps_case=False)

    def _join_on_spelling(self, name: str, keeps_case: bool) -> StoredVector:
        def read_ids(batches: Iterator[Batch]) -> Iterator[pa.Array]:
            parts = _convert_batches(batches, name, self.rows.schema)
            return parts if keeps_case else map(pc.ascii_lower, parts)

        rows = self.rows
        row_ids = IdColumn(rows.path, self.row_count, read_ids(rows.read_batches([name])))
        score_ids = IdColumn(self.scores.path, self.score_count, read_ids(read_batches(self.scores, [name])))
        try:
            return join_scores(name, row_ids, score_ids, self.values)
        except JoinError:
            if (scores := self._pair_by_position()) is None:
                raise
            score_rows = EvaluationRows(
                self.scores, rows.schema, None if scores is self.values else rows.mask
            )
            if len({_digest_texts(read_ids(side.read_batches([name]))) for side in (rows, score_rows)}) > 1:
                raise
            return scores

    def _identifies_rows(self, name: str) -> bool:
        """Return whether the rows have distinct values in the column `name`, and the scores most of those."""
        try:
            expected, actual = self._read_column(name)
        except (ColumnError, DuplicateColumnError):
            return False
        shared_count = pc.is_in(pc.ascii_lower(expected), pc.ascii_lower(actual)).true_count
        return bool(len(expected.unique()) == len(expected) < 2 * shared_count)

    def _pair_by_position(self) -> StoredVector | None:
        if self.score_count == self.row_count:
            return self.values
        mask = self.rows.mask
        return select_rows(self.values, mask) if mask is not None and self.score_count == len(mask) else None

    def _check_order(self, shared_names: list[str], score_name: str) -> StoredVector:
        """Pair by position, unless the two tables have a column with the same values in another order."""
        rows, paired = self.rows, self._pair_by_position()
        if paired is None:
            expected_count = f"{self.row_count} (one for each row of {rows.path})"
            if rows.mask is not None:
                expected_count = (
                    f"{self.row_count} (the held-out rows) or {len(rows.mask)} (all rows of {rows.path})"
                )
            scores = format_count(self.score_count, "score")
            raise InputError(f"{self.scores.path} has {scores}, expected {expected_count}")
        for name in shared_names:
            with suppress(ColumnError, DuplicateColumnError):
                expected, actual = self._read_column(name, is_masked=self.score_count == self.row_count)
                if _is_reordered(actual, expected):
                    raise InputError(
                        f"{self.scores.path} has the values of the column {name!r} in another order than "
                        f"{rows.path}; keep the order of the rows, or name an id with --key"
                    )
        self._check_renamed_ids(shared_names, score_name)
        return paired

    def _check_renamed_ids(self, shared_names: list[str], score_name: str) -> None:
        """Raise if a column of the scores has the distinct values of a row column, in another order."""
        rows, schema = self.rows, self.rows.schema
        excluded = set(map(normalize_column_name, (*schema.numeric, *shared_names, score_name)))
        score_names, row_names = (
            [name for name in names if normalize_column_name(name) not in excluded]
            for names in (self._list_score_names(score_name), list_column_names(rows.table, schema))
        )
        for name in score_names:
            with suppress(ColumnError, DuplicateColumnError):
                actual = _convert_column(read_batches(self.scores, [name]), name, schema)
                for row_name in row_names if _is_mostly_distinct(actual) else ():
                    with suppress(ColumnError, DuplicateColumnError):
                        expected = self._read_row_column(row_name, self.score_count == self.row_count)
                        if _is_reordered(actual, expected):
                            raise InputError(
                                f"the column {name!r} of {self.scores.path} has the values of the column "
                                f"{row_name!r} of {rows.path} in another order; give both the same name"
                            )

    def _list_score_names(self, score_name: str) -> list[str]:
        files = (TableFile(self.scores, path, [score_name]) for path, *_ in self.scores.files)
        return sorted({name for file in files for name in file.available_names if name})

    def _list_shared_names(self, score_name: str) -> list[str]:
        names = set(map(normalize_column_name, self._list_score_names(score_name)))
        names.discard(normalize_column_name(score_name))
        row_names = list_column_names(self.rows.table, self.rows.schema)
        return [name for name in row_names if normalize_column_name(name) in names]

    def _read_column(self, name: str, is_masked: bool = True) -> tuple[pa.Array, pa.Array]:
        """Return the column `name` of the rows and of the scores, in a form that no file format changes."""
        expected = self._read_row_column(name, is_masked)
        return expected, _convert_column(read_batches(self.scores, [name]), name, self.rows.schema)

    def _read_row_column(self, name: str, is_masked: bool) -> pa.Array:
        rows, schema = self.rows, self.rows.schema
        batches = rows.read_batches([name]) if is_masked else read_batches(rows.table, [name], schema=schema)
        return _convert_column(batches, name, schema)


def _read_texts(batches: Iterator[Batch], name: str) -> Iterator[pa.Array]:
    return (get_scalar_column(batch, name).cast(pa.large_string()).fill_null("") for batch in batches)


def _digest_texts(parts: Iterator[pa.Array]) -> tuple[bytes, bytes]:
    """Return digests of the lengths and the bytes of the large strings, whatever the sizes of `parts`."""
    lengths, contents = blake3(), blake3()
    for texts in filter(len, parts):
        offsets = np.frombuffer(texts.buffers()[1], np.int64)[texts.offset :][: len(texts) + 1]
        lengths.update(np.diff(offsets).tobytes())
        contents.update(bytes(memoryview(texts.buffers()[2] or b"")[offsets[0] : offsets[-1]]))
    return lengths.digest(), contents.digest()


def _is_mostly_distinct(values: pa.Array) -> bool:
    return len(values) < 2 * len(values.unique())


def _are_row_numbers(values: pa.Array) -> bool:
    """Return whether `values` may be positions or ranks, of which any two columns have most in common."""
    with suppress(pa.ArrowInvalid):
        return bool(pc.max(values.cast(pa.float64())).as_py() < 2 * len(values))
    return False


def _is_reordered(first: pa.Array, second: pa.Array) -> bool:
    """Return whether the columns have the same values in another order. A few ids may differ."""
    first, second = pc.ascii_lower(first), pc.ascii_lower(second)
    if first.equals(second):
        return False
    if first.sort().equals(second.sort()):
        return True
    if not _is_mostly_distinct(first) or _are_row_numbers(first) or _are_row_numbers(second):
        return False
    is_shared = pc.is_in(first, second)
    moved_count = pc.and_(is_shared, pc.not_equal(first, second)).true_count
    return bool(moved_count > is_shared.false_count + pc.is_in(second, first).false_count)


def _is_same_name(first: str, second: str) -> bool:
    return normalize_column_name(first) == normalize_column_name(second)


def _convert_column(batches: Iterator[Batch], name: str, schema: Schema) -> pa.Array:
    return pa.chunked_array(_convert_batches(batches, name, schema), pa.large_string()).combine_chunks()


def _convert_batches(batches: Iterator[Batch], name: str, schema: Schema) -> Iterator[pa.Array]:
    """Yield the column `name` as large strings, in a spelling that no file format changes."""
    is_id = schema.id is not None and _is_same_name(name, schema.id)
    is_numeric = not is_id and any(_is_same_name(name, feature) for feature in schema.numeric)
    for batch in batches:
        if is_numeric:
            # The sum turns -0.0 into 0.0.
            yield pa.array(convert_numbers(batch, name) + 0).cast(pa.large_string())
        elif (texts := _find_canonical_texts(batch, name)) is not None:
            yield texts
        else:
            values, indices = encode_categories(batch, name)
            yield pa.array(values, pa.large_string()).take(indices)


def _find_canonical_texts(batch: Batch, name: str) -> pa.Array | None:
    """Return the column `name` as large strings if `encode_categories` would change none of them."""
    column = get_scalar_column(batch, name)
    if pa.types.is_integer(column.type):
        return column.cast(pa.large_string()).fill_null("")
    if column.type not in (pa.string(), pa.large_string()):
        return None
    texts = column.cast(pa.large_string()).fill_null("")
    return texts if find_regular_texts(pc.ascii_lower(texts)).all() else None
