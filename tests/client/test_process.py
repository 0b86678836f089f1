import asyncio

import pytest

from fallowmere.client.process import run_client
from fallowmere.config import load_node
from fallowmere.errors import InputError
from fallowmere.provisioning.provision import get_bundle_directory, provision
from tests.support.bundles import create_run
from tests.support.tables import SCHEMA, create_table, write_bank


async def test_bad_data_stops_the_client_before_it_connects(tmp_path):
    provision(create_run(schema=SCHEMA), tmp_path / "consortium")
    write_bank(tmp_path / "data", train=create_table().drop_columns(SCHEMA.label))
    bundle_directory = get_bundle_directory(tmp_path / "consortium", "bank-a")
    node = load_node(bundle_directory, state_directory=tmp_path / "state", data_directory=tmp_path / "data")
    with pytest.raises(InputError, match=SCHEMA.label):
        await asyncio.wait_for(run_client(node), 60)
