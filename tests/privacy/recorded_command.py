"""Runs the `fallowmere` command, and records the plaintext of all its TLS connections.

The records go to `BUNDLE_DIR/traffic`, one file for each direction of each connection. A client also
stores every private state that it computes, in `BUNDLE_DIR/private`.
"""

import itertools
import ssl
import sys
from pathlib import Path

from aiohttp import ClientWebSocketResponse

from fallowmere.cli.main import main

_file_numbers = itertools.count()


def append_record(directory, stream, direction, content):
    if not hasattr(stream, "record_number"):
        stream.record_number = next(_file_numbers)
    with (directory / f"{direction}-{stream.record_number}").open("ab") as file:
        file.write(content)


def record_traffic(directory):
    directory.mkdir()
    write, read, send_bytes = ssl.SSLObject.write, ssl.SSLObject.read, ClientWebSocketResponse.send_bytes

    def write_and_record(self, content):
        byte_count = write(self, content)
        append_record(directory, self, "sent", content[:byte_count])
        return byte_count

    def read_and_record(self, size=1024, buffer=None):
        result = read(self, size, buffer)
        append_record(directory, self, "received", result if buffer is None else buffer[:result])
        return result

    # A WebSocket client masks its frames, so they are recorded before that as well.
    async def send_and_record(self, content):
        append_record(directory, self, "websocket", content)
        await send_bytes(self, content)

    ssl.SSLObject.write, ssl.SSLObject.read = write_and_record, read_and_record
    ClientWebSocketResponse.send_bytes = send_and_record


def record_private_states(directory):
    from fallowmere.training.client import ClientTrainer

    directory.mkdir()
    train_on_view = ClientTrainer.train_on_view

    def compute_and_record(self, *arguments):
        payload, private_state = train_on_view(self, *arguments)
        (directory / str(next(_file_numbers))).write_bytes(private_state)
        return payload, private_state

    ClientTrainer.train_on_view = compute_and_record


if __name__ == "__main__":
    role, bundle_directory = sys.argv[1], Path(sys.argv[2])
    record_traffic(bundle_directory / "traffic")
    if role == "client":
        record_private_states(bundle_directory / "private")
    main()
