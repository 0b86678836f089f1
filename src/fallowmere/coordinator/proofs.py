"""Serves the proof of any committed round to the aggregators."""

from aiohttp import web

from fallowmere.config import NodeConfig
from fallowmere.coordinator.stored_run import StoredRunCheck
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.replication.replica import Replica
from fallowmere.transport.identity import Role
from fallowmere.transport.server import get_peer
from fallowmere.transport.signatures import PROOFS_PATH, RoundSigner, SignedSpec


def create_signer(node: NodeConfig) -> RoundSigner:
    """Return the signer of the coordinator `node`, for records that belong to the run of its bundle."""
    spec = node.run.get_spec()
    signed_spec = SignedSpec(spec.id, spec.key_fingerprint, spec.is_key_declared)
    return RoundSigner(node.credentials, node.run.get_policy().job, signed_spec)


def add_proof_route(
    app: web.Application, node: NodeConfig, replica: Replica, stored_run: StoredRunCheck
) -> None:
    """Sign the records that `replica` knows to be committed, on request."""
    signer = create_signer(node)

    async def get_proof(request: web.Request) -> web.Response:
        get_peer(request, Role.AGGREGATOR)
        record = await replica.get_record(int(request.match_info["round"]))
        if record.spec_id != stored_run.spec.id and not stored_run.is_confirmed:
            raise RefusalError(Reason.UNAVAILABLE, f"round {record.round} may belong to another run")
        return web.Response(body=signer.sign_record(record))

    app.router.add_get(PROOFS_PATH + "/{round:[0-9]{1,15}}", get_proof)
