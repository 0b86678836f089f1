"""The fraud model as an ONNX graph from raw column values to the probability of fraud.

The graph repeats `Scaling.transform_records`, `hash_category` and `Network.run_forward` in ONNX operators.
All are standard but MurmurHash3, which is built into ONNX Runtime.
"""

import json
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from fallowmere.bilevel.arrays import get_scalar
from fallowmere.bilevel.problem import (
    CATEGORY_SUBSTITUTES,
    EFFECTS,
    EMBEDDING,
    ENCODER,
    FLOOR_LOGIT,
    FOREST,
    HEAD,
    RANGE_GAPS,
    RANGE_LIMITS,
    TREE_WEIGHT,
    Arrays,
)
from fallowmere.data.encoding.group_ranks import list_spare_ranks
from fallowmere.data.encoding.scaling import (
    ENCODING_VERSION,
    EXACT_CODES,
    SCALED_LIMIT,
    VERSION_ONE_SPELLINGS,
    Scaling,
)
from fallowmere.data.rows import FINE_BUCKET_COUNT, HASH_BUCKET_COUNT, Spelling
from fallowmere.data.schema import Schema
from fallowmere.data.vocabulary import HASHES, PREFERS_CURRENT_SPELLING
from fallowmere.models.fraud.encoded_rows import scale_effects
from fallowmere.models.fraud.network import DIRECT_SCALE, TAIL_LOGIT, Network
from fallowmere.models.input_limits import NO_SUBSTITUTE
from fallowmere.serving.onnx_builder import ML_DOMAIN, RUNTIME_DOMAIN, GraphBuilder
from fallowmere.serving.onnx_messages import (
    ModelProto,
    TensorProto,
    create_graph,
    describe_value,
)
from fallowmere.serving.onnx_text import add_canonical_texts
from fallowmere.serving.onnx_trees import add_tree_logits

NUMERIC_INPUT, CATEGORICAL_INPUT, SCORE_OUTPUT = "numeric", "categorical", "score"
_OPSET_VERSION, _IR_VERSION = 20, 9


def build_onnx_model(
    network: Network, parameters: Arrays, schema: Schema, scaling: Scaling, metadata: Mapping[str, str]
) -> Any:
    """Return the graph. Its inputs are matrices with the columns in the order of `schema`."""
    graph, parameters = GraphBuilder(), _drop_unused_rows(network, parameters, scaling)
    # A model of an earlier spelling may tell a padded text from a trimmed one.
    is_unified = scaling.spelling >= Spelling.UNIFIED
    texts = add_canonical_texts(graph, CATEGORICAL_INPUT) if is_unified else CATEGORICAL_INPUT
    hashes = [
        _add_aliases(graph, _add_hash(graph, texts, index), scaling)
        for index in range(len(schema.categorical))
    ]
    ids = _add_ids(graph, hashes, scaling)
    for index, substitute in enumerate(parameters.get(CATEGORY_SUBSTITUTES, [])):
        if substitute != NO_SUBSTITUTE:
            ids[index] = graph.add_node("Expand", int(substitute), graph.add_node("Shape", ids[index]))
    indices = [
        graph.add_node("Mod", ids[index], network.dimensions.embedding_rows)
        for index in network.categorical_inputs
    ]
    scaled, weight = _add_scaling(graph, scaling, parameters), get_scalar(parameters, TREE_WEIGHT, 0.0)
    features = _add_encoder(graph, network, parameters, scaled, indices)
    terms = [_add_head(graph, network, parameters, scaling, features, hashes[schema.segment_index])]
    if FOREST in parameters:
        tree_logits = add_tree_logits(graph, parameters, schema, scaled, ids, hashes)
        terms = [graph.add_node("Mul", terms[0], 1 - weight), graph.add_node("Mul", tree_logits, weight)]
    if EFFECTS in parameters:
        effects = graph.add_node("Identity", scale_effects(parameters[EFFECTS], weight))
        terms += [graph.add_node("Gather", effects, column) for column in indices]
    logits = graph.add_node("Sum", *terms)
    if FLOOR_LOGIT in parameters:
        logits = _add_floor(graph, logits, parameters[FLOOR_LOGIT])
    if network.dimensions.compresses_tail:
        excess = graph.add_node("Max", graph.add_node("Sub", logits, TAIL_LOGIT - 1), 1.0)
        logits = graph.add_node(
            "Add", graph.add_node("Min", logits, TAIL_LOGIT), graph.add_node("Log", excess)
        )
    # ONNX Runtime's Sigmoid has an absolute error near 1e-7, which would tie the smallest probabilities.
    odds_against = graph.add_node("Exp", graph.add_node("Neg", logits))
    graph.add_node("Reciprocal", graph.add_node("Add", odds_against, 1.0), output=SCORE_OUTPUT)
    inputs = [
        describe_value(NUMERIC_INPUT, TensorProto.FLOAT, ["rows", len(schema.numeric)]),
        describe_value(CATEGORICAL_INPUT, TensorProto.STRING, ["rows", len(schema.categorical)]),
    ]
    outputs = [describe_value(SCORE_OUTPUT, TensorProto.FLOAT, ["rows"])]
    model = ModelProto(
        graph=create_graph(graph.nodes, "fraud_model", inputs, outputs, graph.constants),
        ir_version=_IR_VERSION,
        producer_name="fallowmere",
    )
    for domain, version in (("", _OPSET_VERSION), (RUNTIME_DOMAIN, 1), (ML_DOMAIN, 2)):
        model.opset_import.add(domain=domain, version=version)
    if scaling.exact_codes is not None:
        metadata = {**metadata, EXACT_CODES: json.dumps(scaling.exact_codes.tolist())}
    if scaling.version_one_spellings is not None:
        metadata = {**metadata, VERSION_ONE_SPELLINGS: "1"}
    if scaling.is_upgraded and scaling.vocabulary is not None:
        known_hashes = np.unique(np.concatenate(list(scaling.vocabulary.to_arrays().values())))
        metadata = {**metadata, HASHES: json.dumps(known_hashes.tolist())}
        if scaling.vocabulary.prefers_current_spelling:
            metadata = {**metadata, PREFERS_CURRENT_SPELLING: "1"}
    for key, value in {**metadata, ENCODING_VERSION: str(scaling.encoding_number)}.items():
        model.metadata_props.add(key=key, value=value)
    return model


def _drop_unused_rows(network: Network, parameters: Arrays, scaling: Scaling) -> Arrays:
    """Return `parameters` without the table rows after the highest id, which are most of those of `full`."""
    if scaling.vocabulary is None:
        return parameters
    substitutes = parameters.get(CATEGORY_SUBSTITUTES, np.zeros(0))
    count = max(
        network.categorical_count + len(scaling.vocabulary.values), int(substitutes.max(initial=0)) + 1
    )
    sizes = {EMBEDDING: count * network.dimensions.embedding_width, EFFECTS: count}
    return {name: block[: sizes[name]] if name in sizes else block for name, block in parameters.items()}


def _add_floor(graph: GraphBuilder, logits: str, floor: ArrayLike) -> str:
    """Return `logaddexp(logits, floor)`."""
    larger = graph.add_node("Max", logits, floor)
    ratio = graph.add_node("Exp", graph.add_node("Sub", graph.add_node("Min", logits, floor), larger))
    return graph.add_node("Add", larger, graph.add_node("Log", graph.add_node("Add", ratio, 1.0)))


def _add_scaling(graph: GraphBuilder, scaling: Scaling, parameters: Arrays) -> tuple[str, str]:
    """Return the scaled values after `apply_input_limits`, and the null indicators."""
    value = graph.add_node("Div", graph.add_node("Sub", NUMERIC_INPUT, scaling.center), scaling.width)
    value = graph.add_node("Sub", graph.add_node("Asinh", value), scaling.mean)
    value = graph.add_node(
        "Clip", graph.add_node("Div", value, scaling.deviation), -SCALED_LIMIT, SCALED_LIMIT
    )
    if RANGE_GAPS in parameters:
        starts, ends, substitutes = parameters[RANGE_GAPS].reshape(3, -1)
        is_above, is_below = graph.add_node("Greater", value, starts), graph.add_node("Less", value, ends)
        value = graph.add_node("Where", graph.add_node("And", is_above, is_below), substitutes, value)
    if RANGE_LIMITS in parameters:
        limits, substitutes = parameters[RANGE_LIMITS].reshape(2, -1)
        value = graph.add_node("Where", graph.add_node("Greater", value, limits), substitutes, value)
    is_null = graph.add_node("IsNaN", NUMERIC_INPUT)
    for codes in scaling.list_null_codes():
        is_null = graph.add_node("Or", is_null, graph.add_node("Equal", NUMERIC_INPUT, codes))
    return graph.add_node("Where", is_null, 0.0, value), graph.add_node("Cast", is_null, to=TensorProto.FLOAT)


def _add_hash(graph: GraphBuilder, texts: str, column_index: int) -> str:
    text = graph.add_node("Gather", texts, column_index, axis=1)
    text = graph.add_node(
        "StringNormalizer", text, case_change_action="LOWER", is_case_sensitive=1, locale="C"
    )
    hashes = graph.add_node("MurmurHash3", text, domain=RUNTIME_DOMAIN, seed=column_index, positive=1)
    return graph.add_node("Cast", hashes, to=TensorProto.INT64)


def _add_aliases(graph: GraphBuilder, hashes: str, scaling: Scaling) -> str:
    """Return `hashes` with each of `Vocabulary.aliases` replaced by its value."""
    vocabulary = scaling.vocabulary
    if vocabulary is None or vocabulary.aliases is None:
        return hashes
    aliases = np.setdiff1d(vocabulary.aliases, vocabulary.values)
    values = graph.add_lookup(
        hashes, aliases.tolist(), vocabulary.replace_unknown_hashes(aliases, aliases).tolist()
    )
    return graph.add_node("Where", graph.add_node("Less", values, 0), hashes, values)


def _add_ids(graph: GraphBuilder, hashes: list[str], scaling: Scaling) -> list[str]:
    """Return each column's ids, as `Vocabulary.encode_hashes` does."""
    if scaling.vocabulary is None:
        return hashes
    keys = [-1, *scaling.vocabulary.values.tolist()]  # No hash is -1, and the operator needs a key.
    ids = graph.add_lookup(
        graph.add_node("Concat", *(graph.add_node("Unsqueeze", column, [0]) for column in hashes), axis=0),
        keys,
        list(range(len(hashes) - 1, len(hashes) - 1 + len(keys))),
    )
    return [
        graph.add_node("Max", graph.add_node("Gather", ids, index), index) for index in range(len(hashes))
    ]


def _add_encoder(
    graph: GraphBuilder, network: Network, parameters: Arrays, scaled: tuple[str, str], indices: list[str]
) -> str:
    values, null_indicators = scaled
    if columns := network.dimensions.columns:
        values, null_indicators = (graph.add_node("Gather", item, columns.numeric, axis=1) for item in scaled)
    table = graph.add_node("Identity", parameters[EMBEDDING].reshape(-1, network.dimensions.embedding_width))
    embedded = [graph.add_node("Gather", table, column) for column in indices]
    ramps = [
        graph.add_node("Clip", graph.add_node("Sub", graph.add_node("Mul", values, slope), offset), -0.5, 0.5)
        for slope, offset in zip(*network.ramps, strict=True)
    ]
    features = graph.add_node("Concat", values, null_indicators, *embedded, *ramps, axis=1)
    for layer in network.unpack_layers(parameters[ENCODER]):
        features = _add_activation(graph, graph.add_node("Gemm", features, layer[:-1], layer[-1]))
    direct = graph.add_node("Slice", values, [0], [network.dimensions.direct_count], [1])
    return graph.add_node("Concat", features, graph.add_node("Mul", direct, DIRECT_SCALE), axis=1)


def _add_activation(graph: GraphBuilder, value: str) -> str:
    """Return `x (1 + x / sqrt(1 + x^2)) / 2`."""
    root = graph.add_node("Sqrt", graph.add_node("Add", graph.add_node("Mul", value, value), 1.0))
    gate = graph.add_node("Add", graph.add_node("Div", value, root), 1.0)
    return graph.add_node("Mul", graph.add_node("Mul", value, gate), 0.5)


def _add_coarse_ranks(graph: GraphBuilder, segment_hashes: str, scaling: Scaling) -> str:
    bucket = graph.add_node("Mod", segment_hashes, HASH_BUCKET_COUNT)
    return graph.add_node("Gather", scaling.segment_ranks, bucket)


def _add_ranks(graph: GraphBuilder, segment_hashes: str, scaling: Scaling) -> str:
    """Return the result of `Scaling.rank_segments`."""
    if (buckets := scaling.segment_buckets) is None:
        return _add_coarse_ranks(graph, segment_hashes, scaling)
    bucket = graph.add_node("Mod", segment_hashes, FINE_BUCKET_COUNT)
    rank = graph.add_lookup(bucket, buckets.tolist(), list(range(len(buckets))))
    if scaling.is_upgraded:
        spare_rank = _add_coarse_ranks(graph, segment_hashes, scaling)
    else:
        spare = list_spare_ranks(buckets)
        offset = graph.add_node("Mul", graph.add_node("Mod", bucket, len(spare)), spare.step)
        spare_rank = graph.add_node("Add", offset, spare.start)
    return graph.add_node("Where", graph.add_node("Less", rank, 0), spare_rank, rank)


def _add_head(
    graph: GraphBuilder,
    network: Network,
    parameters: Arrays,
    scaling: Scaling,
    features: str,
    segment_hashes: str,
) -> str:
    head = parameters[HEAD].reshape(-1, network.head_width)
    segment_heads = network.head_scales[0] * head[0] + network.head_scales[1] * head[1:]
    index = graph.add_node("Mod", _add_ranks(graph, segment_hashes, scaling), network.dimensions.segment_rows)
    products = graph.add_node("Mul", features, graph.add_node("Gather", segment_heads[:, :-1], index))
    logits = graph.add_node("ReduceSum", products, [1], keepdims=0)
    return graph.add_node("Add", logits, graph.add_node("Gather", segment_heads[:, -1], index))
