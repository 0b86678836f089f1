"""Assembles and runs a bank's client."""

import asyncio
from contextlib import closing

from fallowmere.client.connection import AggregatorConnection
from fallowmere.client.meter import Meter
from fallowmere.client.storage import CACHE_DIRECTORY_NAME, read_progress
from fallowmere.client.worker import Worker
from fallowmere.config import NodeConfig
from fallowmere.data.scaling import create_identity_scaling
from fallowmere.errors import InputError
from fallowmere.events import log_event, open_event_log
from fallowmere.files import lock_directory
from fallowmere.protocol.participant import Progress
from fallowmere.training.client import ClientTrainer
from fallowmere.transport.client import create_session
from fallowmere.transport.identity import Role


async def run_client(node: NodeConfig) -> None:
    """Take part in the run, and return once this bank has the final model and its predictions."""
    if node.data_directory is None:
        raise InputError(f"bank {node.name!r} has no data: pass --data, or set data_directory in node.toml")
    run, directory = node.run, node.state_directory
    policy = run.get_policy()
    with lock_directory(directory):
        open_event_log(directory)
        progress = read_progress(directory) or Progress(job=policy.job)
        if progress.job != policy.job:
            raise InputError(f"{directory} belongs to a run with other training settings or another schema")
        log_event("progress_loaded", highest_round=progress.highest_round)
        cache_directory = directory / CACHE_DIRECTORY_NAME
        trainer = ClientTrainer(run.training, run.schema, node.name, node.data_directory, cache_directory)
        # Indexing 80M rows takes half a minute, for which no round should wait. It also finds bad data.
        await asyncio.to_thread(trainer.open_bank, create_identity_scaling(run.schema))
        with closing(Meter(directory, policy)) as meter:
            async with create_session(
                node.credentials, Role.AGGREGATOR, node.proxy, meter.count_bytes
            ) as session:
                connection = AggregatorConnection(node.name, run, session, meter)
                await Worker(node, progress, trainer, connection).run()
