"""Real processes, and links that are half-open, very slow, or that only one side can open."""

from tests.support.proxied_deployment import BANKS, FAULTS


async def test_bank_that_restarts_behind_a_half_open_connection_catches_up(deployment, stack):
    (proxy,) = await deployment.start_run(stack, [("bank-a", "leaf")], [*deployment.server_roles, *BANKS])
    await deployment.wait_until(
        lambda: deployment.list_events("bank-a", "aggregator_chosen")[-1]["aggregator"] == "leaf"
    )
    vars(proxy).update(FAULTS["cut"])
    await deployment.restart_member("bank-a")
    await deployment.wait_for_commits()


async def test_only_aggregator_and_its_banks_restart_at_a_round_trip_of_four_seconds(deployment, stack):
    (proxy,) = await deployment.start_run(
        stack, [("leaf", "coordinator-0")], ["coordinator-0", "leaf", *BANKS]
    )
    proxy.delay_seconds = 2.0
    for name in ("leaf", "bank-a"):
        await deployment.restart_member(name)
    await deployment.wait_for_commits(2)


async def test_sum_that_needs_many_seconds_on_its_link_is_pushed_once(deployment, stack):
    (proxy,) = await deployment.start_run(
        stack, [("leaf", "coordinator-0")], ["coordinator-0", "leaf", *BANKS]
    )
    # A sum has wider integers than a payload, and several times its size.
    proxy.bytes_per_second = deployment.list_commits()[-1].layout.payload_size / 1.5
    await deployment.wait_for_commits(2)
    link_count = len(deployment.list_events("coordinator-0", "link_ended"))
    await deployment.wait_for_commits(3)
    assert len(deployment.list_events("coordinator-0", "link_ended")) < link_count + 3


async def test_leader_that_cannot_dial_gets_the_sum_over_the_next_link(deployment, stack):
    links = [("coordinator-0", "leaf"), ("leaf", "coordinator-0")]
    dial_proxy, link_proxy = await deployment.start_run(stack, links, ["coordinator-0", "leaf", *BANKS])
    vars(dial_proxy).update(FAULTS["cut"])

    async def interrupt_link():
        """Return whether the link ended while the aggregator held the uploads of a round."""
        link_count = len(deployment.list_events("coordinator-0", "link_ended"))
        link_proxy.cut_directions = ("upstream",)
        await deployment.wait_until(
            lambda: len(deployment.list_events("coordinator-0", "link_ended")) > link_count
        )
        rounds = [event["round"] for event in deployment.list_events("leaf", "upload_accepted")]
        upload_count = rounds.count(len(deployment.list_commits()))
        link_proxy.cut_directions = ()
        await deployment.wait_for_commits()
        return upload_count == len(BANKS)

    while not await interrupt_link():
        pass


async def test_process_that_another_displaces_catches_up_again(deployment, stack):
    await deployment.start_run(stack, [], ["coordinator-0", "leaf", *BANKS])
    data_directory, state_directory = deployment.directory / "data", deployment.directory / "second-state"
    deployment.start_process(
        "client", "bank-a", "--data", data_directory, "--state-directory", state_directory
    )
    await deployment.wait_until(lambda: len(deployment.list_events("bank-a", "caught_up")) > 1)
