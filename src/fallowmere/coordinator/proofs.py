"""Serves the proof of any committed round to the aggregators."""

from functools import cache, partial

from aiohttp import web

from fallowmere.config import NodeConfig
from fallowmere.coordinator.stored_run import StoredRunCheck
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.replication.replica import Replica
from fallowmere.transport.identity import Role
from fallowmere.transport.server import get_peer
from fallowmere.transport.signatures import PROOFS_PATH, RoundSigner, SignedSpec


def create_signer(node: NodeConfig, stored_run: StoredRunCheck) -> RoundSigner:
    """Return a signer for the records of `stored_run`, which must be confirmed or begun by this leader."""
    spec = stored_run.spec
    signed_spec = SignedSpec(
        spec.id, spec.key_fingerprint, spec.is_key_declared, spec.name, spec.parent_digest
    )
    return RoundSigner(node.credentials, stored_run.policy.job, signed_spec)


def add_proof_route(
    app: web.Application, node: NodeConfig, replica: Replica, stored_run: StoredRunCheck
) -> None:
    """Sign the records that `replica` knows to be committed, on request."""
    get_signer = cache(partial(create_signer, node, stored_run))

    async def get_proof(request: web.Request) -> web.Response:
        get_peer(request, Role.AGGREGATOR)
        record = await replica.get_record(int(request.match_info["round"]))
        if not stored_run.is_confirmed:
            raise RefusalError(Reason.UNAVAILABLE, f"round {record.round} may belong to another run")
        return web.Response(body=get_signer().sign_record(record))

    app.router.add_get(PROOFS_PATH + "/{round:[0-9]{1,15}}", get_proof)
