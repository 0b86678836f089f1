"""Gives a bank the latest committed model, whether or not the run has ended or its client is running."""

import asyncio

from fallowmere.client.channel import CHANNEL_ERRORS, Channel, get_signed_blob
from fallowmere.client.meter import open_export_meter
from fallowmere.client.router import open_router
from fallowmere.client.storage import CACHE_DIRECTORY_NAME, MODEL_FILE_NAME, read_progress
from fallowmere.config import NodeConfig
from fallowmere.errors import FallowmereError, InputError
from fallowmere.hashing import Buffer
from fallowmere.protocol.bank_messages import Finished, ModelRequest, Prefetch
from fallowmere.protocol.refusals import ProtocolViolationError
from fallowmere.training.blobs import SharedModel, read_model_blob
from fallowmere.training.client import ClientTrainer
from fallowmere.training.views import ViewCache
from fallowmere.transport.signatures import RoundVerifier

FETCH_TIMEOUT_SECONDS = 30.0


def load_latest_model(node: NodeConfig) -> SharedModel:
    """Return the final model that the bank `node` has stored, or else download the latest one."""
    path = node.state_directory / MODEL_FILE_NAME
    if path.exists():
        model, progress = read_model_blob(path.read_bytes()), read_progress(node.state_directory)
        # A run that had ended may have been given more rounds since.
        if progress is None or progress.highest_round <= model.header.round:
            return model
    return read_model_blob(asyncio.run(_fetch_model(node)))


async def _fetch_model(node: NodeConfig) -> Buffer:
    policy = node.run.get_policy()
    deadline = asyncio.get_running_loop().time() + FETCH_TIMEOUT_SECONDS
    with open_export_meter(node.state_directory, policy) as meter:
        async with open_router(node, policy.job, meter) as router:
            while True:
                try:
                    async with asyncio.timeout_at(deadline):
                        channel = await router.wait_for_channel()
                except TimeoutError:
                    raise FallowmereError(
                        f"bank {node.name!r} has no final model, and no aggregator served the latest one "
                        f"within {FETCH_TIMEOUT_SECONDS:g} seconds"
                    ) from None
                try:
                    return await _request_model(node, policy.job, channel)
                except CHANNEL_ERRORS as error:
                    channel.fail(error)


async def _request_model(node: NodeConfig, job: str, channel: Channel) -> Buffer:
    await channel.send_request(ModelRequest())
    notice, blobs = await channel.receive_notice()
    if not isinstance(notice, Finished | Prefetch):
        raise ProtocolViolationError(f"ModelRequest was answered with {type(notice).__name__}")
    statement = RoundVerifier(node.credentials, job).verify_proof(notice.proof)
    if isinstance(notice, Finished):
        return get_signed_blob(blobs, statement.model)
    views = ViewCache()
    views.update(get_signed_blob(blobs, statement.view), blobs)
    view = views.get_view()
    if not view.arrays:
        raise InputError(f"the latest committed round, {statement.round}, has no model yet")
    run, directory = node.run, node.state_directory
    trainer = ClientTrainer(
        run.training,
        run.schema,
        node.name,
        directory,
        directory / CACHE_DIRECTORY_NAME,
        category_key=node.load_category_key(),
    )
    return trainer.export_view_model(view)
