"""A bank has one budget, although each run starts with empty state directories and an empty ledger."""

import asyncio

from fallowmere.data.schema import load_schema
from fallowmere.protocol.settings import BudgetSettings, RoundSettings
from fallowmere.training.settings import TrainingSettings

LIMIT_BYTES = 1_000_000


async def spend_budget(consortium, seed):
    """Return the bytes that each bank sends in a new run until that run waits for the budget."""
    members = (*consortium.servers, *consortium.banks)
    await consortium.provision(
        banks=consortium.banks,
        schema=load_schema(consortium.data_directory / "schema.json"),
        training=TrainingSettings(local_steps=1, seed=seed),
        rounds=RoundSettings(count=10**6, quorum=len(consortium.banks)),
        budget=BudgetSettings(limit_bytes=LIMIT_BYTES),
    )
    for name in members:
        consortium.copy_bundle(name)
    consortium.start_members(*members)
    await consortium.wait_until(consortium.list_commits)
    async with asyncio.timeout(300):
        while (await consortium.fetch_status())[1]["state"] != "waiting_for_budget":  # noqa: ASYNC110
            await asyncio.sleep(0.5)
    await consortium.stop_members(*members)
    byte_counts = [
        sum(event["byte_count"] for event in consortium.list_events(bank, "bytes_sent"))
        for bank in consortium.banks
    ]
    consortium.delete_state(*members)
    return byte_counts


async def test_next_run_waits_for_the_bytes_of_the_previous_one(consortium):
    for first, second in zip(*[await spend_budget(consortium, seed) for seed in (0, 1)], strict=True):
        assert LIMIT_BYTES / 2 < first < first + second <= LIMIT_BYTES
