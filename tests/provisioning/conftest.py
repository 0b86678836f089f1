import asyncio
import signal

import pytest

from fallowmere.config import load_node
from fallowmere.data.files.layout import list_banks
from fallowmere.data.schema import load_schema
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.protocol.refusals import RefusalError
from fallowmere.protocol.settings import BudgetSettings, RoundSettings
from fallowmere.training.settings import TrainingSettings
from fallowmere.transport.client import create_session, raise_for_refusal
from fallowmere.transport.identity import Role
from fallowmere.transport.routes import HELLO_PATH
from tests.support.deployment import Deployment, run_command
from tests.support.processes import pause_process

BANK_COUNT, QUORUM = 4, 3


class Cluster(Deployment):
    """Three coordinators, two aggregators and four banks, which commit rounds without end."""

    def __init__(self, directory, data_directory):
        super().__init__(directory, coordinator_count=3)
        self.data_directory = data_directory
        self.banks = tuple(list_banks(data_directory))
        self.coordinator_names = [coordinator.name for coordinator in self.coordinators]

    def start_members(self, *names):
        for name in names:
            if name in self.banks:
                self.start_process("client", name, "--data", self.data_directory / name)
            else:
                self.start_process(self.server_roles[name], name)

    async def kill_members(self, *names):
        for name in names:
            await self.stop_process(name, signal.SIGKILL)

    async def revoke_member(self, name):
        """Revoke `name`, and return the first round that was not committed when the command returned."""
        self.revoked_banks |= {name} & set(self.banks)
        arguments = "provision", "revoke", self.output_directory, name, "--timeout", 200
        exit_code, output = await run_command(*arguments)
        assert exit_code == 0, output
        return len(self.list_commits())

    async def wait_for_rounds(self, round_count):
        expected_count = len(self.list_commits()) + round_count
        await self.wait_until(lambda: len(self.list_commits()) >= expected_count)

    async def hold_upload_at_leaf(self):
        """Stall a round for which the leaf holds the first bank's upload. Return the paused third bank."""
        bank, _, *absent = self.banks
        await self.kill_members(*absent[1:])
        await self.wait_for_rounds(3)

        def is_upload_held():
            events = self.list_events("leaf", "upload_accepted")
            return (bank, len(self.list_commits())) in {(event["bank"], event["round"]) for event in events}

        # While one of the three running banks is paused, the open round lacks its quorum.
        paused = self.processes[absent[0]]
        while True:
            pause_process(paused.pid)
            await asyncio.sleep(1)
            open_round = len(self.list_commits())
            await asyncio.sleep(1)
            if is_upload_held() and open_round == len(self.list_commits()):
                break
            paused.send_signal(signal.SIGCONT)
            await self.wait_for_rounds(1)
        return paused

    def list_coordinators_by_term(self):
        """Return the coordinators, the latest leader first."""
        return sorted(
            self.coordinator_names,
            key=lambda name: (
                -max((event["epoch"] for event in self.list_events(name, "term_started")), default=0)
            ),
        )

    def list_acknowledgers(self, first_round):
        events = [
            event for name in self.coordinator_names for event in self.list_events(name, "round_committed")
        ]
        return {name for event in events if event["round"] >= first_round for name in event["replicas"]}

    def list_contributions(self, first_round):
        return [entry for record in self.list_commits()[first_round:] for entry in record.contributions]

    async def get_refusal(self, name, server_name):
        """Return the reason for which `server_name` refuses a request of `name`."""
        node = load_node(self.get_bundle(name))
        async with (
            create_session(node.credentials, Role(self.server_roles[server_name])) as session,
            session.get(node.run.get_server(server_name).url + HELLO_PATH) as response,
        ):
            with pytest.raises(RefusalError) as caught:
                await raise_for_refusal(response)
        return caught.value.reason


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("revocation") / "data"
    settings = GeneratorSettings(bank_count=BANK_COUNT, min_rows=500, trusted_rows=300, test_frauds=1)
    generate_data(directory, settings, 1)
    return directory


@pytest.fixture
async def cluster(tmp_path, data_directory):
    with Cluster(tmp_path, data_directory) as cluster:
        await cluster.provision(
            banks=cluster.banks,
            schema=load_schema(data_directory / "schema.json"),
            training=TrainingSettings(local_steps=1),
            rounds=RoundSettings(count=10**6, cohort_size=BANK_COUNT, quorum=QUORUM, timeout_seconds=200),
            budget=BudgetSettings(limit_bytes=10**10),
        )
        for name in (*cluster.server_roles, *cluster.banks):
            cluster.copy_bundle(name)
            cluster.start_members(name)
        await cluster.wait_for_rounds(4)
        await cluster.wait_until(cluster.are_replicas_serving)
        yield cluster
