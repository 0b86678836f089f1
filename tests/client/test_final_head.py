import shutil

import numpy as np
import pyarrow.parquet as pq

from fallowmere.bilevel.problem import HEAD
from fallowmere.protocol.settings import RoundSettings
from fallowmere.serving.export import load_export
from tests.support.deployment import Deployment, run_command
from tests.support.tables import SCHEMA, create_table, write_bank


async def test_final_head_is_fitted_to_the_complete_index(tmp_path):
    train = create_table(200_000, 2000).sort_by([(SCHEMA.label, "descending")])
    data_options = ("--data", write_bank(tmp_path / "data"))
    pq.write_table(train, tmp_path / "data" / "train.parquet", row_group_size=1500)
    with Deployment(tmp_path, 1, module="tests.client.provisional_command") as deployment:
        await deployment.provision(schema=SCHEMA, banks=("bank-a",), rounds=RoundSettings(count=3))
        deployment.start_servers()
        deployment.copy_bundle("bank-a")
        deployment.start_process("client", "bank-a", *data_options)
        await deployment.wait_until(lambda: deployment.processes["bank-a"].poll() == 0)
        assert not deployment.list_events("bank-a", "index_loaded")[0]["is_complete"]
        heads = []
        for name in ("stored", "refitted"):
            bundle = deployment.get_bundle("bank-a")
            exit_code, output = await run_command(
                "export", bundle, *data_options, "--output", tmp_path / name
            )
            assert exit_code == 0, output
            heads.append(load_export(tmp_path / name).parameters[HEAD])
            shutil.rmtree(bundle / "state" / "heads")
    np.testing.assert_array_equal(*heads)
