import numpy as np

from fallowmere.bilevel.problem import ENCODER
from fallowmere.client.storage import MODEL_FILE_NAME
from fallowmere.protocol.settings import RoundSettings
from fallowmere.serving.export import load_export
from fallowmere.training.blobs import read_model_blob
from tests.support.damage import flip_bit
from tests.support.deployment import Deployment, run_command
from tests.support.tables import SCHEMA, write_bank


async def test_damaged_final_model_is_downloaded_again_or_named(tmp_path, caplog):
    data_options = ("--data", write_bank(tmp_path / "data"))
    with Deployment(tmp_path, 1) as deployment:
        await deployment.provision(schema=SCHEMA, banks=("bank-a",), rounds=RoundSettings(count=3))
        deployment.start_servers()
        deployment.copy_bundle("bank-a")
        deployment.start_process("client", "bank-a", *data_options)
        await deployment.wait_until(lambda: deployment.processes["bank-a"].poll() == 0)
        path = deployment.get_state_directory("bank-a") / MODEL_FILE_NAME
        expected = read_model_blob(content := path.read_bytes()).parameters[ENCODER]
        flip_bit(path, content.index(expected.tobytes()))
        arguments = "export", deployment.get_bundle("bank-a"), *data_options, "--round", "3", "--output"

        exit_code, output = await run_command(*arguments, tmp_path / "downloaded")
        assert exit_code == 0, output
        assert f"{path} is damaged" in caplog.text
        np.testing.assert_array_equal(load_export(tmp_path / "downloaded").parameters[ENCODER], expected)

    exit_code, output = await run_command(*arguments, tmp_path / "offline")
    assert exit_code != 0
    assert f"{path} is damaged" in output
    assert not (tmp_path / "offline").exists()
