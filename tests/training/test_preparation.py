"""What a bank computes once, between its rounds."""

from dataclasses import replace
from unittest import mock

from fallowmere.data.encoding.scaling import Scaling
from fallowmere.models.fraud import objective
from fallowmere.stages import row_sketch


def test_preparation_changes_no_upload_and_is_not_repeated_in_the_round(create_simulator):
    expected, prepared = (create_simulator() for _ in range(2))
    bank_id, view = expected.bank_ids[0], expected.get_view()
    result = expected.train_bank(bank_id, view)
    row_sketch.compute_row_sketch.cache_clear()
    prepared.clients[bank_id].prepare_rounds(view, None)
    with (
        mock.patch.object(objective, "draw_validation_rows", side_effect=AssertionError),
        mock.patch.object(row_sketch, "hash_numbers", side_effect=AssertionError),
    ):
        assert prepared.train_bank(bank_id, view) == result


def test_another_scaling_gives_other_rows(create_simulator):
    simulator = create_simulator()
    client, arrays = simulator.clients[simulator.bank_ids[0]], simulator.get_view().scaling
    bank = client.open_bank(scaling := Scaling.from_arrays(arrays))
    assert client.open_bank(Scaling.from_arrays(arrays)) is bank
    shifted = client.open_bank(replace(scaling, mean=scaling.mean + 1))
    assert shifted.train.read(100).numeric.mean() < bank.train.read(100).numeric.mean()
