"""The initial layers of a large network."""

import msgspec
import numpy as np
import pytest

from fallowmere.bilevel.problem import ENCODER
from fallowmere.generator.transactions import SCHEMA
from fallowmere.hashing import compute_digest
from fallowmere.models.dimensions import ColumnSelection
from fallowmere.models.fraud import create_fraud_model, restore_fraud_model


@pytest.mark.parametrize("numeric", [tuple(range(12)), (3, 7), ()])
def test_each_first_unit_starts_with_one_column_and_every_embedding(numeric):
    columns = ColumnSelection(numeric, categorical=(0, 1))
    network = create_fraud_model("full", SCHEMA, columns, is_large=True).network
    matrices = network.unpack_matrices(network.initialize_encoder(np.random.default_rng(0)))
    first_layers = matrices[:: len(network.layer_shapes)]
    assert not np.array_equal(*first_layers)
    for layer in first_layers:
        is_read = layer[: len(numeric)] != 0
        assert (is_read.sum(axis=0) == bool(numeric)).all()
        assert is_read.any(axis=1).all()
        assert layer[network.embedded_inputs].all()
        assert not layer[network.embedded_inputs.stop : -1].any()


def test_each_later_unit_starts_mainly_with_the_input_of_its_index():
    member = create_fraud_model("full", SCHEMA, is_large=True).network.member
    for layer in member.unpack_matrices(member.initialize_encoder(np.random.default_rng(0)))[1:]:
        np.testing.assert_array_equal(np.abs(layer).argmax(axis=0), np.arange(layer.shape[1]))


def test_a_large_network_of_an_earlier_release_keeps_its_start_and_its_steps():
    dimensions = create_fraud_model("full", SCHEMA, is_large=True).network.dimensions
    stored = msgspec.structs.replace(dimensions, has_column_units=msgspec.UNSET)
    model = restore_fraud_model("full", SCHEMA, stored)
    encoder, structure = model.initialize(np.random.default_rng(0))[ENCODER], model.structure
    assert compute_digest(encoder.tobytes())[:12] == "6ee0a08e7bad"  # That of 915eace.
    assert (structure.saved_round_count, structure.max_extension_rounds) == (0, 200)
    assert (structure.step_factors, structure.local_step_factor) == ({}, 1)
