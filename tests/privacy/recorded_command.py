"""Runs the `fallowmere` command, and records the plaintext of all its TLS connections.

The records go to `BUNDLE_DIR/traffic`, one file for each direction of each connection. A client also
stores every private state that it computes, in `BUNDLE_DIR/private`, and every update before it is
rounded and masked, in `BUNDLE_DIR/updates`.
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


def record_updates(bundle_directory):
    from fallowmere.training import client

    for name in ("private", "updates"):
        (bundle_directory / name).mkdir()
    train_masked, encode_upload = client.ClientTrainer.train_masked, client.encode_upload

    def compute_and_record(self, *arguments):
        values, private_state = train_masked(self, *arguments)
        (bundle_directory / "private" / str(next(_file_numbers))).write_bytes(private_state)
        return values, private_state

    def record_and_encode(layout, upload, stream):
        content = b"".join(getattr(entry, "values", entry).tobytes() for entry in upload.values())
        (bundle_directory / "updates" / str(next(_file_numbers))).write_bytes(content)
        return encode_upload(layout, upload, stream)

    client.ClientTrainer.train_masked, client.encode_upload = compute_and_record, record_and_encode


if __name__ == "__main__":
    role, bundle_directory = sys.argv[1], Path(sys.argv[2])
    record_traffic(bundle_directory / "traffic")
    if role == "client":
        record_updates(bundle_directory)
    main()
