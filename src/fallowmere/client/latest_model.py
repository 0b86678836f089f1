"""Gives a bank a committed model, whether or not the run has ended or its client is running."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

from fallowmere.checked_files import DamagedFileError, read_with_digest_file
from fallowmere.client.bank_run import BankRun, describe_missing_run
from fallowmere.client.channel import CHANNEL_ERRORS, Channel, get_signed_blob
from fallowmere.client.meter import open_export_meter
from fallowmere.client.meter_files import get_copy_directory
from fallowmere.client.model_origin import get_model_origin, read_model_origin
from fallowmere.client.router import open_router
from fallowmere.client.storage import MODEL_FILE_NAME
from fallowmere.codec.container import ContainerError
from fallowmere.config import NodeConfig, ServerConfig
from fallowmere.errors import FallowmereError, InputError
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.protocol.bank_messages import (
    BlobAnswer,
    BlobRequest,
    CatalogUpdate,
    Finished,
    ModelRequest,
    Prefetch,
    RunUnavailable,
)
from fallowmere.protocol.participant import Progress
from fallowmere.protocol.refusals import ProtocolViolationError
from fallowmere.runs.catalog import CatalogVersion, decode_catalog
from fallowmere.runs.migration import describe_model_differences
from fallowmere.training.blobs import SharedModel, read_model_blob, read_model_header
from fallowmere.training.origin import ModelOrigin
from fallowmere.training.views import ViewCache
from fallowmere.transport.signatures import SignatureVerifier

FETCH_TIMEOUT_SECONDS = 30.0
# For a bank that has a final model to fall back on.
RECHECK_TIMEOUT_SECONDS = 10.0

_logger = logging.getLogger(__name__)


def load_latest_model(run: BankRun, round_number: int | None = None) -> SharedModel:
    """Download the latest model. If that fails, return the final one that the bank has stored for `run`.

    If the stored model has `round_number`, it is returned whatever run the servers and the bundle have now.
    """
    path = run.directory / MODEL_FILE_NAME
    try:
        blob = _read_stored_model(path)
    except DamagedFileError as error:
        return _download_damaged_model(run, error)
    stored_round = None if blob is None else read_model_header(blob).round
    if blob and stored_round == round_number:
        return _read_model(blob, read_model_origin(run.directory, blob))
    progress = run.read_progress() or Progress(job="")
    if blob is None or progress.highest_round not in (0, stored_round):
        return asyncio.run(_fetch_model(run, progress, FETCH_TIMEOUT_SECONDS))
    if not progress.spec_id and (differences := describe_model_differences(blob, run.spec)):
        raise InputError(
            f"{path} is the model of another run: {differences}. To use it, pass --round {stored_round}"
        )
    # A run that had ended may have been given more rounds since.
    try:
        asyncio.run(_check_reachable(run.node))
        return asyncio.run(_fetch_model(run, progress, RECHECK_TIMEOUT_SECONDS))
    except InputError:
        raise
    except (FallowmereError, OSError) as error:
        _logger.warning(
            "using the stored final model of round %d. If the run was extended, there are later rounds: %s",
            stored_round,
            error,
        )
    return _read_model(blob, read_model_origin(run.directory, blob))


def load_version_model(run: BankRun, version: CatalogVersion) -> SharedModel:
    """Return the model of `version`, whose `run` may have later rounds. It is downloaded if need be."""
    origin = ModelOrigin(run.id, run.spec.name, run.spec.parent_digest, version.time)
    with suppress(DamagedFileError):
        blob = _read_stored_model(run.directory / MODEL_FILE_NAME)
        if blob and compute_digest(blob) == version.model_digest:
            return _read_model(blob, origin)

    async def request_model(channel: Channel) -> SharedModel:
        await channel.send_request(BlobRequest(version.model_digest))
        notice, blobs = await channel.receive_notice()
        if isinstance(notice, BlobAnswer) and notice.error is not None:
            raise FallowmereError(f"version {version.number} is not available: {notice.error!r}")
        return _read_model(get_signed_blob(blobs, version.model_digest), origin)

    return asyncio.run(_query_aggregator(run, request_model, FETCH_TIMEOUT_SECONDS))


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


def _download_damaged_model(run: BankRun, damage: DamagedFileError) -> SharedModel:
    """Return the servers' latest model. Only the client writes the stored one."""
    try:
        asyncio.run(_check_reachable(run.node))
        progress = run.read_progress() or Progress(job="")
        model = asyncio.run(_fetch_model(run, progress, FETCH_TIMEOUT_SECONDS))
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


async def _fetch_model(run: BankRun, progress: Progress, timeout_seconds: float) -> SharedModel:
    return await _query_aggregator(run, partial(_request_model, run, progress), timeout_seconds)


async def _query_aggregator(
    run: BankRun, request_model: Callable[[Channel], Awaitable[SharedModel]], timeout_seconds: float
) -> SharedModel:
    run.check_approval(is_scoring_only=True)
    node, policy = run.node, run.node.run.get_policy()
    deadline = asyncio.get_running_loop().time() + timeout_seconds
    with open_export_meter(node.state_directory, policy, get_copy_directory(node)) as meter:
        async with open_router(node, meter) as router:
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
                    return await request_model(channel)
                except CHANNEL_ERRORS as error:
                    channel.fail(error)


async def _request_model(run: BankRun, progress: Progress, channel: Channel) -> SharedModel:
    verifier = SignatureVerifier(run.node.credentials)
    await channel.send_request(ModelRequest(run.id))
    notice, blobs = await channel.receive_notice()
    if isinstance(notice, CatalogUpdate):
        catalog = decode_catalog(verifier.verify_catalog(notice.signed_catalog))
        notice, blobs = await channel.receive_notice()
        if isinstance(notice, RunUnavailable) and catalog.runs and run.is_provisioned:
            raise FallowmereError(describe_missing_run(run, catalog))
    if isinstance(notice, RunUnavailable):
        raise FallowmereError(f"run {run.id} is not available: {notice.detail!r}")
    if not isinstance(notice, Finished | Prefetch):
        raise ProtocolViolationError(f"ModelRequest was answered with {type(notice).__name__}")
    statement = verifier.verify_proof(notice.proof, run.id)
    if conflict := run.find_conflict(progress, statement.run_id):
        raise InputError(conflict)
    if statement.round < progress.highest_round:
        raise FallowmereError(
            f"the coordinators are at round {statement.round}, but bank {run.node.name!r} has seen "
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
    return _read_model(run.create_trainer().export_view_model(view), get_model_origin(statement))
