"""Serves the proof of any committed round to the aggregators."""

from aiohttp import web

from fallowmere.replication.replica import Replica
from fallowmere.transport.identity import Credentials, Role
from fallowmere.transport.server import get_peer
from fallowmere.transport.signatures import PROOFS_PATH, RoundSigner


def add_proof_route(app: web.Application, credentials: Credentials, replica: Replica, job: str) -> None:
    """Sign the records that `replica` knows to be committed with `credentials`, on request."""
    signer = RoundSigner(credentials, job)

    async def get_proof(request: web.Request) -> web.Response:
        get_peer(request, Role.AGGREGATOR)
        record = await replica.get_record(int(request.match_info["round"]))
        return web.Response(body=signer.sign_record(record))

    app.router.add_get(PROOFS_PATH + "/{round:[0-9]{1,15}}", get_proof)
