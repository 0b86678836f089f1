"""Real processes, and a bank that restarts without its disk."""

import asyncio
import shutil
import signal

import pytest

from fallowmere.client.meter import read_meter
from fallowmere.client.meter_files import COPY_DIRECTORY_NAME
from fallowmere.config import load_node
from fallowmere.protocol.settings import BudgetSettings, RoundSettings
from fallowmere.replication.state_chain import read_state_chain
from fallowmere.training.server import ServerTrainer
from fallowmere.training.settings import TrainingSettings
from tests.support.deployment import Deployment
from tests.support.processes import pause_process
from tests.support.tables import SCHEMA, create_table, write_bank

BANKS = ("bank-a", "bank-b")
# How long a bank that must wait is watched.
OBSERVATION_SECONDS = 4


@pytest.fixture
def staleness_limit():
    return RoundSettings().staleness_limit


@pytest.fixture
async def deployment(tmp_path, staleness_limit):
    """Two banks are running. Both are needed for the quorum, and use the leaf."""
    write_bank(tmp_path / "data")
    with Deployment(tmp_path, coordinator_count=1) as deployment:
        await deployment.provision(
            schema=SCHEMA,
            banks=(*BANKS, "bank-c"),
            training=TrainingSettings(local_steps=100),
            rounds=RoundSettings(count=10**6, quorum=2, staleness_limit=staleness_limit),
            budget=BudgetSettings(limit_bytes=10**9),
        )
        deployment.start_servers()
        for name in ("leaf", "root"):
            await deployment.wait_until(lambda name=name: deployment.list_events(name, "leader_followed"))
        for bank in BANKS:
            start_bank(deployment, bank)
        await deployment.wait_until(lambda: len(deployment.list_commits()) > 5)
        yield deployment


def start_bank(deployment, bank):
    deployment.copy_bundle(bank)
    deployment.start_process("client", bank, "--data", deployment.directory / "data")


async def wipe_bank(deployment, bank):
    await deployment.stop_process(bank, signal.SIGKILL)
    shutil.rmtree(deployment.get_state_directory(bank))
    shutil.rmtree(deployment.get_bundle(bank) / COPY_DIRECTORY_NAME, ignore_errors=True)


async def wait_for_stall(deployment):
    """Return the open round, once it has stayed the same for a second."""
    open_round = None
    while open_round != (open_round := len(deployment.list_commits())):  # noqa: ASYNC110
        await asyncio.sleep(1)
    return open_round


def list_accepted_digests(deployment, bank, round_number):
    events = [event for name in ("leaf", "root") for event in deployment.list_events(name, "upload_accepted")]
    return {event["digest"] for event in events if (event["bank"], event["round"]) == (bank, round_number)}


async def stall_round(deployment):
    """Pause bank-b while it holds an unused grant, and return the round, to which bank-a has contributed."""
    while True:
        pause_process(deployment.processes["bank-b"].pid)
        open_round = await wait_for_stall(deployment)
        if list_accepted_digests(deployment, "bank-a", open_round):
            return open_round
        deployment.processes["bank-b"].send_signal(signal.SIGCONT)
        await deployment.wait_for_contribution("bank-b")


async def test_wiped_bank_takes_no_older_round_from_an_aggregator_without_a_leader(deployment):
    await stall_round(deployment)
    pause_process(deployment.processes["leaf"].pid)
    # The leader ends the link before any later round can reach the leaf's socket.
    await deployment.wait_until(lambda: deployment.list_events("coordinator-0", "link_ended"))
    await deployment.stop_process("bank-b", signal.SIGKILL)
    # The restarted bank may have used its grant at the leaf, so the open round needs another bank.
    for bank in ("bank-b", "bank-c"):
        start_bank(deployment, bank)
    await deployment.wait_for_contribution("bank-b")
    await deployment.wait_for_contribution("bank-b")
    seen_round = deployment.list_events("bank-b", "work_received")[-1]["round"]
    await wipe_bank(deployment, "bank-b")
    pause_process(deployment.processes["coordinator-0"].pid)
    deployment.processes["leaf"].send_signal(signal.SIGCONT)
    start_bank(deployment, "bank-b")
    await deployment.wait_until(lambda: deployment.list_events("bank-b", "bytes_sent"))
    await asyncio.sleep(OBSERVATION_SECONDS)
    assert not deployment.list_events("bank-b", "work_received")
    deployment.processes["coordinator-0"].send_signal(signal.SIGCONT)
    await deployment.wait_for_contribution("bank-b")
    assert deployment.list_events("bank-b", "work_received")[0]["round"] >= seen_round


# A stale payload must be replaced, and on a busy machine the default limit is reached during this test.
@pytest.mark.parametrize("staleness_limit", [1000])
async def test_wiped_bank_sends_no_second_payload_while_a_paused_aggregator_holds_the_first(deployment):
    open_round = await stall_round(deployment)
    pause_process(deployment.processes["leaf"].pid)
    await wipe_bank(deployment, "bank-a")
    await deployment.stop_process("bank-b", signal.SIGKILL)
    write_bank(deployment.directory / "data", train=create_table(seed=5))
    for bank in BANKS:
        start_bank(deployment, bank)
    await deployment.wait_until(
        lambda: any(deployment.list_events("bank-a", name) for name in ("aggregator_chosen", "work_received"))
    )
    await asyncio.sleep(OBSERVATION_SECONDS)
    deployment.processes["leaf"].send_signal(signal.SIGCONT)
    await deployment.wait_for_contribution("bank-a")
    assert len(list_accepted_digests(deployment, "bank-a", open_round)) == 1


async def test_wiped_bank_replaces_its_payload_only_once_that_is_stale(deployment, staleness_limit):
    sent_bytes = sum(upload["size"] for upload in deployment.list_events("bank-a", "upload_answered"))
    open_round = await stall_round(deployment)
    pause_process(deployment.processes["leaf"].pid)
    (first_digest,) = list_accepted_digests(deployment, "bank-a", open_round)
    await wipe_bank(deployment, "bank-a")
    await deployment.stop_process("bank-b", signal.SIGKILL)
    write_bank(deployment.directory / "data", train=create_table(seed=5))
    for bank in BANKS:
        start_bank(deployment, bank)
    await deployment.wait_until(lambda: len(deployment.list_commits()) > open_round)
    events = [event for name in ("leaf", "root") for event in deployment.list_events(name, "upload_accepted")]
    uploads = [event for event in events if (event["bank"], event["round"]) == ("bank-a", open_round)]
    first_attempt = min(event["attempt"] for event in uploads if event["digest"] == first_digest)
    later_attempt = min(event["attempt"] for event in uploads if event["digest"] != first_digest)
    assert later_attempt - first_attempt > staleness_limit
    catch_up = deployment.list_events("bank-a", "caught_up")[0]
    assert catch_up["usage_bytes"] > sent_bytes > 0
    assert catch_up["monotonic"] < deployment.list_events("bank-a", "upload_started")[0]["monotonic"]
    assert first_digest not in {entry.digest for entry in deployment.list_commits()[open_round].contributions}


async def test_wiped_bank_learns_its_usage_before_it_uploads(deployment):
    uploads = deployment.list_events("bank-a", "upload_answered")
    await wipe_bank(deployment, "bank-a")
    # The catch-up is withheld for as long as the open round holds a payload that the bank has lost.
    await wait_for_stall(deployment)
    await deployment.wait_until(
        lambda: not list_accepted_digests(deployment, "bank-a", len(deployment.list_commits()))
    )
    await deployment.stop_process("bank-b")
    start_bank(deployment, "bank-a")
    await deployment.wait_until(lambda: deployment.list_events("bank-a", "caught_up"))
    await deployment.stop_process("bank-a")
    catch_up = deployment.list_events("bank-a", "caught_up")[0]
    assert catch_up["usage_bytes"] > sum(upload["size"] for upload in uploads)
    for upload in deployment.list_events("bank-a", "upload_started"):
        assert upload["monotonic"] > catch_up["monotonic"]
    charges = read_meter(deployment.get_state_directory("bank-a")).charges
    assert sum(byte_count for _, byte_count in charges) > sum(upload["size"] for upload in uploads) > 0


async def test_wiped_bank_is_not_counted_as_a_new_bank(deployment):
    await wipe_bank(deployment, "bank-a")
    commit_count = len(deployment.list_commits())
    start_bank(deployment, "bank-a")
    await deployment.wait_until(lambda: len(deployment.list_commits()) > commit_count + 3)
    # In masked rounds the horizon changes anyway, because each upload has a new factor in its count.
    records, run = deployment.list_commits(), load_node(deployment.get_bundle("coordinator-0")).run
    chain = read_state_chain(deployment.get_state_directory("coordinator-0"), records, records[-1].round)
    arrays = ServerTrainer(run.training, run.schema).load_state(chain).get_arrays()
    assert arrays["census/bank_count"].item() == len(BANKS)
