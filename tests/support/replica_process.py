"""A replica in its own process, with a writer that reports what was acknowledged to it.

Usage: python -m tests.support.replica_process BUNDLE_DIRECTORY STATE_DIRECTORY OPTIONS_JSON

While it leads, the process alternately writes a key and commits a round. It prints one JSON line for each
acknowledged operation, and one for the state that it finds at the start of each epoch.
"""

import asyncio
import os
import resource
import signal
import sys
import time
from pathlib import Path

import msgspec
from aiohttp import web

from fallowmere.concurrency import open_task_group, run_until_terminated
from fallowmere.config import load_node
from fallowmere.errors import FallowmereError
from fallowmere.events import open_event_log
from fallowmere.files import lock_directory
from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import compute_record_digest
from fallowmere.protocol.refusals import RefusalError
from fallowmere.replication.environment import create_replica
from fallowmere.replication.leadership import LeadershipLostError
from fallowmere.replication.peer_http import add_peer_routes
from fallowmere.transport.server import serve
from tests.support.records import create_record

# Each write deletes the key this far back, so that deletions are exercised too.
KEY_WINDOW = 20
STATUS_INTERVAL_SECONDS = 0.02


class Options(msgspec.Struct):
    force_recovery: bool = False
    blob_size: int = 10_000
    ledger_megabytes: int = 0
    pause_seconds: float = 0.15
    listen_host: str | None = None
    max_file_size: int | None = None


def compact_chain(chain):
    """Stand in for the trainer's function: the state of these tests is the concatenation of its chain."""
    return b"".join(chain)


def print_line(kind, **fields):
    os.write(1, msgspec.json.encode({"kind": kind, "time": time.monotonic(), **fields}) + b"\n")


async def write_until_lost(replica, leadership, options):
    head = await leadership.read_head("")
    if head is not None:
        await replica.get_blob(head.state)
    entries = await leadership.read_prefix("key/")
    indexes = [int(key.removeprefix("key/")) for key in entries]
    print_line("takeover", epoch=leadership.epoch, round=head.round if head else -1, indexes=indexes)
    index = max(indexes, default=-1)
    for batch in range(options.ledger_megabytes if head is None else 0):
        await leadership.write({f"ledger/{batch}/{number}": os.urandom(5000) for number in range(200)})
    padding = await asyncio.to_thread(os.urandom, options.blob_size)
    while True:
        index += 1
        await leadership.write({f"key/{index:09d}": b"%d" % index}, [f"key/{index - KEY_WINDOW:09d}"])
        print_line("write", epoch=leadership.epoch, index=index)
        state = await asyncio.to_thread(b"".join, [os.urandom(16), padding])
        digest = await asyncio.to_thread(compute_digest, state)
        start_time = time.monotonic()
        head = create_record(head, leadership.epoch, digest)
        head, _ = await leadership.commit_round(head, {digest: state}, {}, ())
        seconds = time.monotonic() - start_time
        print_line(
            "commit", epoch=head.epoch, round=head.round, digest=compute_record_digest(head), seconds=seconds
        )
        await asyncio.sleep(options.pause_seconds)


async def write_while_leading(replica, options):
    while True:
        leadership = await replica.wait_for_leadership()
        try:
            await write_until_lost(replica, leadership, options)
        except (LeadershipLostError, RefusalError):
            await asyncio.sleep(0.05)


async def report_status(replica):
    """Print each change of the phase, the gate's verdict and the served head, and each event loop stall."""
    previous_fields = None
    while True:
        status, head = replica.get_status(), replica.head
        fields = {
            "phase": status.report.phase,
            "wait_reason": status.wait_reason,
            "is_etcd_leader": status.report.is_etcd_leader,
            "round": head.round if head else -1,
            "digest": compute_record_digest(head) if head else None,
        }
        if fields != previous_fields:
            print_line("status", **fields)
            previous_fields = fields
        sleep_time = time.monotonic()
        await asyncio.sleep(STATUS_INTERVAL_SECONDS)
        if (lag_seconds := time.monotonic() - sleep_time - STATUS_INTERVAL_SECONDS) > STATUS_INTERVAL_SECONDS:
            print_line("lag", seconds=lag_seconds)


async def run_replica(node, options):
    with lock_directory(node.state_directory):
        open_event_log(node.state_directory)
        replica = create_replica(node, compact_chain, options.force_recovery)
        app = web.Application()
        add_peer_routes(app, replica)
        async with serve(app, node.credentials, node.bind_host, node.server.port), open_task_group() as tasks:
            tasks.create_task(replica.run())
            tasks.create_task(write_while_leading(replica, options))
            tasks.create_task(report_status(replica))


def main():
    options = msgspec.json.decode(sys.argv[3], type=Options)
    node = load_node(Path(sys.argv[1]), state_directory=Path(sys.argv[2]), listen_host=options.listen_host)
    if options.max_file_size is not None:
        # SIGUSR1 fills the disk: from then on, a write past this size fails as it would with ENOSPC.
        limits = (options.max_file_size, options.max_file_size)
        signal.signal(signal.SIGUSR1, lambda *_: resource.setrlimit(resource.RLIMIT_FSIZE, limits))
    try:
        run_until_terminated(run_replica(node, options))
    except FallowmereError as error:
        print_line("error", message=str(error))
        sys.exit(1)


if __name__ == "__main__":
    main()
