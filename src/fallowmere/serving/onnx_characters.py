"""`unify_spelling` of the characters outside ASCII, as lookup tables of an ONNX graph."""

import unicodedata
from collections.abc import Mapping
from functools import cache
from itertools import chain
from typing import Any, NamedTuple

import numpy as np

from fallowmere.data.values.spellings import unify_spelling
from fallowmere.serving.onnx_builder import ML_DOMAIN, RUNTIME_DOMAIN, GraphBuilder
from fallowmere.serving.onnx_messages import TensorProto, create_graph, create_node, describe_value

# Latin, Greek, Cyrillic and Armenian; their extensions and punctuation; kana; ligatures; other widths.
_CODE_RANGES = (
    range(0xA0, 0x590),
    range(0x1E00, 0x2190),
    range(0x3000, 0x3100),
    range(0xFB00, 0xFB07),
    range(0xFEFF, 0xFFF0),
)
# All selected texts of a batch are padded to the longest one.
_MAX_PREFIX_LENGTH = _MAX_SUFFIX_LENGTH = 128


class _Tables(NamedTuple):
    """What replaces a character, and what replaces a replaced character and the combining mark after it."""

    characters: dict[str, str]
    pairs: dict[str, str]


@cache
def _create_tables() -> _Tables:
    # The bars keep a space from being trimmed.
    unified = {item: unify_spelling(f"|{item}|")[1:-1] for item in map(chr, chain(*_CODE_RANGES))}
    pairs = {"i\u0307": "i"}
    for character, result in unified.items():
        codes = unicodedata.decomposition(character).split()
        if len(codes) == 2 and not codes[0].startswith("<"):
            base, mark = (chr(int(code, 16)) for code in codes)
            pairs[unified.get(base, base) + mark] = result
    return _Tables({key: value for key, value in unified.items() if key != value}, pairs)


def create_replaced_pattern() -> str:
    """Return the RE2 pattern of the texts that `add_unified_characters` may change."""
    tables = _create_tables()
    characters = "".join(sorted({*tables.characters, *(pair[-1] for pair in tables.pairs)}))
    return f"(?s:.{{0,{_MAX_PREFIX_LENGTH}}}[{characters}].{{0,{_MAX_SUFFIX_LENGTH}}})"


def add_unified_characters(graph: GraphBuilder, texts: str) -> str:
    """Return `texts` with each character replaced, and then composed with the combining marks after it."""
    tables = _create_tables()
    characters = graph.add_node(
        "Tokenizer", texts, domain=RUNTIME_DOMAIN, mark=0, mincharnum=1, pad_value="", separators=[""]
    )
    # The checker of onnx 1.17 crashes if `LabelEncoder` has an input of unknown type, as `Tokenizer` gives.
    characters = graph.add_node("Cast", characters, to=TensorProto.STRING)
    # No character is replaced by NUL.
    missing = graph.add_constant(np.array("\0", object))
    replaced = graph.add_node("LabelEncoder", characters, **_describe_lookup(tables.characters))
    characters = graph.add_node("Where", graph.add_node("Equal", replaced, missing), characters, replaced)
    empty = graph.add_node("Expand", graph.add_constant(np.array("", object)), graph.add_node("Shape", texts))
    step_count = graph.add_node("Gather", graph.add_node("Shape", characters), 1)
    body = _create_composition_step(characters, missing, tables.pairs)
    prefixes = graph.add_node("Loop", step_count, graph.add_constant(np.array(True)), empty, empty, body=body)
    graph.nodes[-1].output.append(last_characters := f"{prefixes}_last")
    return graph.add_node("StringConcat", prefixes, last_characters)


def _describe_lookup(table: Mapping[str, str]) -> dict[str, Any]:
    """Return the attributes of a `LabelEncoder` that gives NUL for a text that `table` lacks."""
    return {
        "domain": ML_DOMAIN,
        "keys_strings": list(table),
        "values_strings": list(table.values()),
        "default_string": "\0",
    }


def _create_composition_step(characters: str, missing: str, pairs: Mapping[str, str]) -> Any:
    """Return the body of a loop over the columns of `characters`. It carries a prefix and a character."""
    step, condition, prefix, last, following, pair, composed, is_separate, longer, *outputs = (
        f"{characters}_{number}" for number in range(12)
    )
    nodes = [
        create_node("Gather", [characters, step], [following], axis=1),
        create_node("StringConcat", [last, following], [pair]),
        create_node("LabelEncoder", [pair], [composed], **_describe_lookup(pairs)),
        create_node("Equal", [composed, missing], [is_separate]),
        create_node("StringConcat", [prefix, last], [longer]),
        create_node("Identity", [condition], outputs[:1]),
        create_node("Where", [is_separate, longer, prefix], outputs[1:2]),
        create_node("Where", [is_separate, following, composed], outputs[2:]),
    ]
    carried_inputs, carried_outputs = (
        [
            describe_value(flag, TensorProto.BOOL, []),
            *(describe_value(name, TensorProto.STRING, [None]) for name in names),
        ]
        for flag, *names in ((condition, prefix, last), outputs)
    )
    inputs = [describe_value(step, TensorProto.INT64, []), *carried_inputs]
    return create_graph(nodes, f"{characters}_compose", inputs, carried_outputs)
