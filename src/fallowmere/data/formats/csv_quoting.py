"""Splits CSV text into whole rows, and converts their quoting to that of RFC 4180."""

import re
from functools import partial


def split_rows(text: bytes, separator: str, can_escape: bool) -> tuple[bytes, bytes, bool]:
    """Return the correctly quoted rows that start `text`, the remainder, and whether a quote was escaped.

    Arrow accepts any quoting, and then merges rows. With `can_escape`, a row that is valid only with
    backslash escapes, which Spark and MySQL write, is returned with doubled quotes. Spaces before an opening
    quote are removed.
    """
    end = _find_last_row_end(text)
    if b'"' not in text:
        return text[:end], text[end:], False
    compile_pattern = partial(_compile_pattern, separator)
    escaped = r'"(?:[^"\\]++|\\.)*+"'
    standard = r'(?:"[^"]*+")++'
    # After a space, a quote that does not close on its line is ordinary text.
    unquoted = r'(?!"| ++"(?:[^"\\\r\n]|\\.|"")*+" *+[,\r\n])[^,\r\n]*+'
    standard_cell, escaped_cell = (rf"(?: *+{quoted} *+|{unquoted})" for quoted in (standard, escaped))
    # `"a\",b"` is also two standard cells, of which the second ends in a stray quote.
    standard_cell = (
        rf'(?! *+"[^"\\]*+\\",[^"\r\n]*+(?<!,)"[,\r\n]){standard_cell}'
        if can_escape and b'\\"' in text
        else standard_cell
    )
    standard_rows = compile_pattern(rf"(?>{standard_cell}(?:,{standard_cell})*(?:\r\n?|\n))*")
    escaped_row = compile_pattern(rf"{escaped_cell}(?:,{escaped_cell})*(?:\r\n?|\n)")
    escaped_value = compile_pattern(rf"(?<![^,]) *+{escaped}")
    parts, position = [], 0
    while rows := standard_rows.match(text, position, end):
        parts.append(rows[0])
        position = rows.end()
        if not can_escape or not (row := escaped_row.match(text, position, end)):
            break
        parts.append(escaped_value.sub(_replace_escapes, row[0]))
        position = row.end()
    rows_text = b"".join(parts)
    if b' "' in rows_text:
        rows_text = compile_pattern(rf"(?<![^,\r\n]) *+({standard}) *+(?![^,\r\n])").sub(rb"\1", rows_text)
    return rows_text, text[position:], len(parts) > 1


def _replace_escapes(value: re.Match[bytes]) -> bytes:
    """Return the quoted `value` with doubled quotes. Only an escaped quote shows that it has escapes."""
    if value[0].count(b'"') == 2:
        return value[0]
    return re.sub(rb'\\(["\\])', lambda escape: escape[1].replace(b'"', b'""'), value[0])


def split_escaped_rows(text: bytes, separator: str) -> tuple[bytes, bytes]:
    """Return the rows and the remainder as `split_rows` does, for a file that declares backslash escapes.

    A backslash escapes a backslash, a quote, the separator or a line break. Any other stays, as in `\\N`.
    """
    compile_pattern = partial(_compile_pattern, separator)
    quoted, unquoted = r' *+"((?:[^"\\]++|\\.|"")*+)" *+', r'(?!")((?:[^,\r\n\\]++|\\.)*+)'
    cell = rf"(?>{quoted}(?=[,\r\n])|{unquoted})"
    rows = compile_pattern(rf"(?>{cell}(?:,{cell})*+(?:\r\n?|\n))*+").match(text, 0, _find_last_row_end(text))
    end = rows.end() if rows else 0
    escape = compile_pattern(r'\\([\\",\r\n])')
    # In a quoted value, a doubled quote is an escape too.
    quoted_escape = compile_pattern(r'(?:\\|"(?="))([\\",\r\n])')

    def quote_cell(match: re.Match[bytes]) -> bytes:
        if match[1] is None and b"\\" not in match[2]:
            return match[0]
        value = escape.sub(rb"\1", match[2]) if match[1] is None else quoted_escape.sub(rb"\1", match[1])
        return b'"' + value.replace(b'"', b'""') + b'"' + match[3]

    return compile_pattern(rf"{cell}(,|\r\n?|\n)").sub(quote_cell, text[:end]), text[end:]


def _compile_pattern(separator: str, pattern: str) -> re.Pattern[bytes]:
    """Compile `pattern`, in which a comma stands for `separator`."""
    return re.compile(pattern.replace(",", re.escape(separator)).encode(), re.DOTALL)


def _find_last_row_end(text: bytes) -> int:
    # A final carriage return may be followed by a line feed.
    return max(text.rfind(b"\n"), text.rfind(b"\r", 0, -1)) + 1
