"""Gives a bank the latest committed model, whether or not the run has ended or its client is running."""

import asyncio
import logging
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from fallowmere.checked_files import DamagedFileError, read_with_digest_file
from fallowmere.client.channel import CHANNEL_ERRORS, Channel, get_signed_blob
from fallowmere.client.meter import open_export_meter
from fallowmere.client.meter_files import get_copy_directory
from fallowmere.client.model_origin import get_model_origin, read_model_origin
from fallowmere.client.own_run import check_approval, find_run_conflict, read_own_progress
from fallowmere.client.router import open_router
from fallowmere.client.storage import CACHE_DIRECTORY_NAME, MODEL_FILE_NAME
from fallowmere.codec.container import ContainerError
from fallowmere.config import NodeConfig, ServerConfig
from fallowmere.errors import FallowmereError, InputError
from fallowmere.hashing import Buffer
from fallowmere.protocol.bank_messages import Finished, ModelRequest, Prefetch
from fallowmere.protocol.participant import Progress
from fallowmere.protocol.refusals import ProtocolViolationError
from fallowmere.runs.migration import describe_model_differences
from fallowmere.training.blobs import SharedModel, read_model_blob, read_model_header
from fallowmere.training.client import ClientTrainer
from fallowmere.training.origin import ModelOrigin
from fallowmere.training.views import ViewCache
from fallowmere.transport.signatures import RoundVerifier

FETCH_TIMEOUT_SECONDS = 30.0
# For a bank that has a final model to fall back on.
RECHECK_TIMEOUT_SECONDS = 10.0

_logger = logging.getLogger(__name__)


def load_latest_model(node: NodeConfig, round_number: int | None = None) -> SharedModel:
    """Download the latest model. If that fails, return the final model that the bank `node` has stored.

    If the stored model has `round_number`, it is returned whatever run the servers and the bundle have now.
    """
    path = node.state_directory / MODEL_FILE_NAME
    try:
        blob = _read_stored_model(path)
    except DamagedFileError as error:
        return _download_damaged_model(node, error)
    stored_round = None if blob is None else read_model_header(blob).round
    if blob and stored_round == round_number:
        return _read_model(blob, read_model_origin(node.state_directory, blob))
    progress = read_own_progress(node) or Progress(job="")
    if blob is None or progress.highest_round not in (0, stored_round):
        return asyncio.run(_fetch_model(node, progress, FETCH_TIMEOUT_SECONDS))
    if not progress.spec_id and (differences := describe_model_differences(blob, node.run.get_spec())):
        raise InputError(
            f"{path} is the model of another run: {differences}. To use it, pass --round {stored_round}"
        )
    # A run that had ended may have been given more rounds since.
    try:
        asyncio.run(_check_reachable(node))
        return asyncio.run(_fetch_model(node, progress, RECHECK_TIMEOUT_SECONDS))
    except InputError:
        raise
    except (FallowmereError, OSError) as error:
        _logger.warning(
            "using the stored final model of round %d. If the run was extended, there are later rounds: %s",
            stored_round,
            error,
        )
    return _read_model(blob, read_model_origin(node.state_directory, blob))


def _read_model(blob: Buffer, origin: ModelOrigin | None) -> SharedModel:
    return replace(read_model_blob(blob), origin=origin)


def _read_stored_model(path: Path) -> bytes | None:
    try:
        blob = read_with_digest_file(path)
        read_model_header(blob)
    except FileNotFoundError:
        return None
    except ContainerError as error:
        raise DamagedFileError(path, str(error)) from error
    return blob


def _download_damaged_model(node: NodeConfig, damage: DamagedFileError) -> SharedModel:
    """Return the servers' latest model. Only the client writes the stored one."""
    try:
        asyncio.run(_check_reachable(node))
        progress = read_own_progress(node) or Progress(job="")
        model = asyncio.run(_fetch_model(node, progress, FETCH_TIMEOUT_SECONDS))
    except (FallowmereError, OSError) as error:
        raise DamagedFileError(
            damage.path,
            f"{damage.advice}, and the download failed ({error}). "
            "Restore it, or start the client while the servers have this run",
        ) from error
    _logger.warning("%s. The model was downloaded again; start the client to repair that file", damage)
    return model


async def _check_reachable(node: NodeConfig) -> None:
    """Raise `FallowmereError` at once if the servers are stopped, as they usually are after a run."""

    async def accepts_connection(aggregator: ServerConfig) -> bool:
        with suppress(OSError):
            async with asyncio.timeout(RECHECK_TIMEOUT_SECONDS):
                _, writer = await asyncio.open_connection(aggregator.host, aggregator.port)
            writer.close()
            return True
        return False

    if not node.proxy and not any(await asyncio.gather(*map(accepts_connection, node.run.aggregators))):
        raise FallowmereError("no aggregator accepts a connection")


async def _fetch_model(node: NodeConfig, progress: Progress, timeout_seconds: float) -> SharedModel:
    check_approval(node)
    policy = node.run.get_policy()
    deadline = asyncio.get_running_loop().time() + timeout_seconds
    with open_export_meter(node.state_directory, policy, get_copy_directory(node)) as meter:
        async with open_router(node, policy.job, meter) as router:
            while True:
                try:
                    async with asyncio.timeout_at(deadline):
                        channel = await router.wait_for_channel()
                except TimeoutError:
                    raise FallowmereError(
                        f"no aggregator served the latest model to bank {node.name!r} "
                        f"within {timeout_seconds:g} seconds"
                    ) from None
                try:
                    return await _request_model(node, progress, policy.job, channel)
                except CHANNEL_ERRORS as error:
                    channel.fail(error)


async def _request_model(node: NodeConfig, progress: Progress, job: str, channel: Channel) -> SharedModel:
    await channel.send_request(ModelRequest())
    notice, blobs = await channel.receive_notice()
    if not isinstance(notice, Finished | Prefetch):
        raise ProtocolViolationError(f"ModelRequest was answered with {type(notice).__name__}")
    statement = RoundVerifier(node.credentials, job).verify_proof(notice.proof)
    if conflict := find_run_conflict(node, node.run.get_spec().id, progress, statement):
        raise InputError(conflict)
    if statement.round < progress.highest_round:
        raise FallowmereError(
            f"the coordinators are at round {statement.round}, but bank {node.name!r} has seen "
            f"round {progress.highest_round}; they have lost rounds"
        )
    if isinstance(notice, Finished):
        return _read_model(get_signed_blob(blobs, statement.model), get_model_origin(statement))
    views = ViewCache()
    views.update(get_signed_blob(blobs, statement.view), blobs)
    view = views.get_view()
    if view.header.needs_conversion:
        raise FallowmereError(
            f"round {statement.round} was committed by release 0.1.0, which gave banks only a final model; "
            "try again once the next round is committed"
        )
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
    return _read_model(trainer.export_view_model(view), get_model_origin(statement))
