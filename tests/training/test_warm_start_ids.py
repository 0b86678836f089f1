"""A warm start holds out the rows that its parent has held out."""

import msgspec
import numpy as np
import pytest

from fallowmere.errors import InputError
from fallowmere.serving.export import export_model
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.support.tables import SCHEMA, create_table, write_bank


def train_model(directory, name, id_column, parent=None):
    """Export a model as `name`, and return its bank's held-out row ids."""
    table = create_table(2000, 100).append_column("key", [np.arange(2000)])
    write_bank(directory / "data" / "bank", table, table)
    schema = msgspec.structs.replace(SCHEMA, id=id_column)
    (directory / "data" / "schema.json").write_bytes(msgspec.json.encode(schema))
    settings = TrainingSettings(warm_start=parent and str(directory / parent / "model.safetensors"))
    simulator = Simulator(settings, directory / "data", directory / f"{name}-cache")
    for _ in range(2):
        simulator.run_round(simulator.bank_ids)
    export_model(model := simulator.get_model(), None, directory / name)
    held_out = simulator.clients["bank"].open_bank(model.scaling).held_out
    return set(held_out.cache.read_records(2000)["numeric"][:, 1].tolist())


def test_id_that_is_declared_later_does_not_move_the_held_out_rows(tmp_path):
    expected = train_model(tmp_path, "first", None)
    assert train_model(tmp_path, "second", "key", parent="first") == expected
    assert train_model(tmp_path, "third", "key", parent="second") == expected
    assert train_model(tmp_path, "cold", "key") != expected
    with pytest.raises(InputError, match="id = 'key', which selects the held-out rows"):
        train_model(tmp_path, "last", None, parent="cold")
