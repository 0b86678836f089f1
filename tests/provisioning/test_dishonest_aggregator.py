import shutil

from fallowmere.data.schema import load_schema
from fallowmere.files import write_atomically
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.protocol.settings import RoundSettings
from tests.support.deployment import Deployment

BANK = "bank-0000"
CAUSES = {b"proofs": "is not a coordinator", b"blobs": "no blob with the signed digest"}


async def test_bank_accepts_no_view_or_model_that_a_coordinator_did_not_sign(tmp_path):
    data_directory = tmp_path / "data"
    generate_data(
        data_directory, GeneratorSettings(bank_count=1, min_rows=500, trusted_rows=300, test_frauds=1), 1
    )
    with Deployment(
        tmp_path, coordinator_count=1, module="tests.provisioning.dishonest_command"
    ) as deployment:
        schema = load_schema(data_directory / "schema.json")
        await deployment.provision(banks=(BANK,), schema=schema, rounds=RoundSettings(count=3))
        deployment.start_servers()
        deployment.copy_bundle(BANK)
        await deployment.wait_until(deployment.list_commits)
        switch_path = tmp_path / "hosts" / "falsify"

        # The second start finds a finished run, and is offered the final model.
        for _ in range(2):
            write_atomically(switch_path, b"proofs")
            deployment.start_process("client", BANK, "--data", data_directory / BANK)
            for falsification, cause in CAUSES.items():
                write_atomically(switch_path, falsification)
                await deployment.wait_until(
                    lambda cause=cause: cause in str(deployment.list_events(BANK, "request_failed"))
                )
            assert not deployment.list_events(BANK, "payload_computed")
            assert not (deployment.get_state_directory(BANK) / "model.bin").exists()
            write_atomically(switch_path, b"nothing")
            await deployment.wait_until(lambda: deployment.processes[BANK].poll() == 0)
            assert (deployment.get_state_directory(BANK) / "model.bin").exists()
            shutil.rmtree(deployment.get_state_directory(BANK))
