"""The rules for the text of a category that ONNX operators can express (journal/alerts.md).

They leave a canonical text as it is, so the inputs of `read_onnx_inputs`, which has all rules, are unchanged.
"""

import re
from collections.abc import Callable

import numpy as np

from fallowmere.data.values.categories import NULL_TEXTS
from fallowmere.serving.onnx_builder import GraphBuilder
from fallowmere.serving.onnx_characters import add_unified_characters, create_replaced_pattern
from fallowmere.serving.onnx_messages import (
    TensorProto,
    create_graph,
    create_node,
    describe_value,
)

# `StringSplit` takes only the space for white space.
_OTHER_SPACES = "\t\r\n\u00a0"
# These are in the syntax of RE2.
_NULL_TEXT = "|".join(sorted(map(re.escape, NULL_TEXTS)))
_NUL_PADDED = r"[^\x00]*\x00+"
_WHOLE_NUMBER = r"-?\d+\.0+"
_MIDNIGHT = r"\d{4}-\d\d-\d\d 00:00:00"
_SPACED = rf"(?s: .*|.* |.*(  |[{_OTHER_SPACES}]).*)"


def add_canonical_texts(graph: GraphBuilder, texts: str) -> str:
    """Return `texts` without padding, repeated spaces, a zero fraction or a midnight, and "" for a null.

    Their characters are those of `unify_spelling`, except that A-Z keep their case.
    """
    # With this last entry, which both rules select, no tensor below is empty.
    last = _add_text(graph, [" \u00c9"])
    flat = graph.add_node("Concat", graph.add_node("Reshape", texts, [-1]), last, axis=0)
    pattern = "|".join((_SPACED, _NUL_PADDED, _NULL_TEXT, _WHOLE_NUMBER, _MIDNIGHT))
    flat = _add_replacements(graph, flat, create_replaced_pattern(), add_unified_characters)
    flat = graph.add_node("Slice", _add_replacements(graph, flat, pattern, _add_trimmed_texts), [0], [-1])
    return graph.add_node("Reshape", flat, graph.add_node("Shape", texts))


def _add_replacements(
    graph: GraphBuilder, texts: str, pattern: str, add_rule: Callable[[GraphBuilder, str], str]
) -> str:
    """Return `texts`, with the result of `add_rule` for those that match `pattern`."""
    is_selected = graph.add_node("RegexFullMatch", texts, pattern=pattern)
    indices = graph.add_node("Reshape", graph.add_node("NonZero", is_selected), [-1])
    values = add_rule(graph, graph.add_node("Gather", texts, indices))
    return graph.add_node("ScatterElements", texts, indices, values)


def _add_trimmed_texts(graph: GraphBuilder, texts: str) -> str:
    values = _add_prefix(graph, texts, _NUL_PADDED, "\0")
    for space in _OTHER_SPACES:
        values = _add_rejoined(graph, values, delimiter=space)
    values = _add_rejoined(graph, values)
    values = _add_prefix(graph, _add_prefix(graph, values, _WHOLE_NUMBER, "."), _MIDNIGHT, " ")
    is_null = graph.add_node("RegexFullMatch", values, pattern=_NULL_TEXT)
    return graph.add_node("Where", is_null, _add_text(graph, ""), values)


def _add_text(graph: GraphBuilder, text: str | list[str]) -> str:
    return graph.add_constant(np.array(text, object))


def _add_split(graph: GraphBuilder, texts: str, **attributes: str) -> tuple[str, str]:
    """Return the parts of each text as a row of a padded matrix, and their number."""
    parts = graph.add_node("StringSplit", texts, **attributes)
    graph.nodes[-1].output.append(counts := f"{parts}_counts")
    return parts, counts


def _add_prefix(graph: GraphBuilder, texts: str, pattern: str, delimiter: str) -> str:
    """Return `texts`, with each one that matches `pattern` cut off at its first `delimiter`."""
    prefixes = graph.add_node("Gather", _add_split(graph, texts, delimiter=delimiter)[0], 0, axis=1)
    return graph.add_node("Where", graph.add_node("RegexFullMatch", texts, pattern=pattern), prefixes, texts)


def _add_rejoined(graph: GraphBuilder, texts: str, **attributes: str) -> str:
    """Return the parts that `StringSplit` makes of each of `texts`, joined by single spaces."""
    parts, counts = _add_split(graph, texts, **attributes)
    space, one = _add_text(graph, " "), graph.add_constant(np.array(1, np.int64))
    step, index, condition, joined, part, spaced, longer, has_part, next_condition, result = (
        f"{parts}_{number}" for number in range(10)
    )
    body = create_graph(
        [
            create_node("Add", [step, one], [index]),
            # Of a whole row of texts, ONNX Runtime's `Gather` copies only the first.
            create_node("Gather", [parts, index], [part], axis=1),
            create_node("StringConcat", [joined, space], [spaced]),
            create_node("StringConcat", [spaced, part], [longer]),
            create_node("Less", [index, counts], [has_part]),
            create_node("Where", [has_part, longer, joined], [result]),
            create_node("Identity", [condition], [next_condition]),
        ],
        f"{parts}_join",
        [
            describe_value(step, TensorProto.INT64, []),
            describe_value(condition, TensorProto.BOOL, []),
            describe_value(joined, TensorProto.STRING, [None]),
        ],
        [
            describe_value(next_condition, TensorProto.BOOL, []),
            describe_value(result, TensorProto.STRING, [None]),
        ],
    )
    step_count = graph.add_node("Sub", graph.add_node("Gather", graph.add_node("Shape", parts), 1), one)
    is_running = graph.add_constant(np.array(True))
    return graph.add_node(
        "Loop", step_count, is_running, graph.add_node("Gather", parts, 0, axis=1), body=body
    )
