"""Plants markers in the banks' data, and searches all decrypted traffic and all server disks for them.

Rounding and masks would hide a value that was sent by mistake, so the updates are also searched before both.
The same places are searched for the plain form of each upload, its masks and its seeds.
"""

import base64
import re
import struct
from urllib.parse import quote

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.independent_check import unmasking
from fallowmere.bilevel.default.packing import unpack_state
from fallowmere.bilevel.default.state import PrivateState
from fallowmere.client.meter import read_meter
from fallowmere.config import load_node
from fallowmere.data.files.layout import list_banks
from fallowmere.data.schema import load_schema
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.masking.keys import create_context
from fallowmere.protocol.settings import BudgetSettings, RetentionSettings, RoundSettings
from fallowmere.training.client import ClientTrainer
from fallowmere.training.settings import TrainingSettings
from fallowmere.transport.client import create_session
from fallowmere.transport.identity import Role
from tests.support.deployment import Deployment

ROUND_COUNT = 4
# Exact in float32, so that it has the same digits at every precision.
AMOUNT_MARKER = 7_351_942.5
CATEGORY_MARKER = "MARKERq7Zx94category"
# Two rows in six are marked, so that every batch holds some.
MARKED_ROW_PERIOD = 6
HEAD_WINDOW_SIZE = 4
# An `Offer` up to the length of its envelope: bank, run, round, base, grant, digest, size and attempt.
OFFER_PATTERN = re.compile(
    rb"\xa5Offer.{1,40}?\xb0[0-9a-f]{16}(?P<round>.)\xd9@[0-9a-f]{64}.{1,3}?\xd9@(?P<digest>[0-9a-f]{64})"
    rb"(?:\xcd..|\xce....).\xc5(?P<envelope_size>..)",
    re.DOTALL,
)


def plant_markers(path, schema):
    """Overwrite every feature and the source of pairs of adjacent rows."""
    table = pq.read_table(path)
    is_marked = pa.array(np.arange(len(table)) % MARKED_ROW_PERIOD < 2)
    for name in {*schema.feature_columns, schema.source} & set(table.column_names):
        marker = pa.scalar(AMOUNT_MARKER if name in schema.numeric else CATEGORY_MARKER)
        column = pc.if_else(is_marked, marker, table[name].cast(marker.type))
        table = table.set_column(table.column_names.index(name), name, column)
    pq.write_table(table, path, compression="none")


def list_row_markers():
    """Four bytes also occur by chance; adjacent float32 values of a row or of a column do not."""
    binary = [struct.pack(f"{order}d", AMOUNT_MARKER) for order in "<>"]
    binary += [2 * struct.pack(f"{order}f", AMOUNT_MARKER) for order in "<>"]
    return [str(AMOUNT_MARKER).encode(), *binary]


def list_head_markers(node):
    """Return the most distinctive window of the private part of each head and auxiliary vector of a bank."""
    markers = []
    directory = node.bundle_directory
    trainer = ClientTrainer(node.run.training, node.run.schema, node.name, directory, directory)
    for path in (directory / "private").iterdir():
        arrays = trainer.read_private_arrays(path.read_bytes())
        for values in unpack_state(PrivateState, arrays).inner.values() if arrays else ():
            windows = np.lib.stride_tricks.sliding_window_view(values, HEAD_WINDOW_SIZE)
            window = windows[np.abs(windows).min(axis=1).argmax()]
            if window.all():
                markers += [window.tobytes(), (-window).tobytes(), window.astype(np.float64).tobytes()]
    return markers


def list_encodings(marker):
    """Return `marker` as it is, in hexadecimal, and in base64 (as etcd's API has it) at each alignment."""
    aligned_parts = (marker[start : start + (len(marker) - start) // 3 * 3] for start in range(3))
    return [marker, marker.hex().encode(), *map(base64.b64encode, aligned_parts)]


def find_markers(markers, paths):
    """Return the kinds of marker that occur in any of `paths`."""
    patterns = {
        kind: [form for value in values for form in list_encodings(value)] for kind, values in markers.items()
    }
    found = set()
    for path in paths:
        # etcd preallocates its log with zeros, and the replicas probe their links with them.
        content = re.sub(rb"\0{64,}", bytes(32), path.read_bytes())
        found |= {kind for kind, forms in patterns.items() if any(form in content for form in forms)}
    return found


def list_traffic_files(deployment):
    return list(deployment.directory.glob("hosts/*/traffic/*"))


def list_upload_secrets(deployment, bank):
    """Open each upload of `bank` with the keys of all replicas, and return markers of its secrets."""
    records, secrets = deployment.list_commits(), {}
    bundles = [deployment.get_bundle(replica.name) for replica in deployment.coordinators]
    for path in deployment.get_bundle(bank).glob("traffic/websocket-*"):
        content = path.read_bytes()
        for match in OFFER_PATTERN.finditer(content):
            parent = records[match["round"][0] - 1]
            context = create_context(parent.run_id, parent.round + 1, parent.layout, parent.masking)
            envelope = content[match.end() :][: int.from_bytes(match["envelope_size"])]
            payload = (
                deployment.get_state_directory(bank) / "payloads" / match["digest"].decode()
            ).read_bytes()
            secrets |= unmasking.list_secrets(
                context, payload, unmasking.read_seeds(context, envelope, bundles)
            )
    seed_count = sum(description == "a seed" for description in secrets.values())
    assert seed_count == ROUND_COUNT * context.seed_count
    return secrets


def list_server_files(deployment):
    paths = [path for name in deployment.server_roles for path in deployment.get_bundle(name).rglob("*")]
    return [path for path in paths if path.is_file() and path.parent.name != "traffic"]


def check_recording_is_complete(deployment, banks):
    """The records must hold every payload, and account for all that the banks' socket meters counted."""
    for bank in banks:
        streams = [path.read_bytes() for path in deployment.get_bundle(bank).glob("traffic/sent-*")]
        payloads = [path.read_bytes() for path in deployment.get_state_directory(bank).glob("payloads/*")]
        assert len(payloads) == ROUND_COUNT
        frames = b"".join(
            path.read_bytes() for path in deployment.get_bundle(bank).glob("traffic/websocket-*")
        )
        # A payload is sent in chunks, each with a header.
        assert all(payload[:1000] in frames and payload[-16:] in frames for payload in payloads)
        assert len(frames) > sum(map(len, payloads))
        overhead = read_meter(deployment.get_state_directory(bank)).total_bytes - sum(map(len, streams))
        assert 0 < overhead < 2000 * len(streams) + 0.01 * sum(map(len, streams))
    assert list(deployment.get_bundle("leaf").glob("traffic/websocket-*"))
    etcd_requests = deployment.get_bundle("coordinator-0").glob("traffic/sent-*")
    assert any(b"/v3/kv/txn" in path.read_bytes() for path in etcd_requests)


async def leak_markers(node, markers):
    """Send one marker of each kind in a path, which the aggregator logs when it refuses the request."""
    async with create_session(node.credentials, Role.AGGREGATOR) as session:
        for values in markers.values():
            path = quote(base64.b64encode(b"x" + values[-1]), safe="+=/")
            async with session.get(f"{node.run.get_server('leaf').url}/leak/{path}") as response:
                assert response.status == 404


async def test_no_row_category_private_head_or_plain_upload_leaves_a_bank(tmp_path):
    data_directory = tmp_path / "data"
    generate_data(
        data_directory, GeneratorSettings(bank_count=3, min_rows=500, trusted_rows=600, test_frauds=1), 1
    )
    schema, banks = load_schema(data_directory / "schema.json"), tuple(list_banks(data_directory))
    tables = [path for bank in banks for path in (data_directory / bank).glob("*.parquet")]
    for path in tables:
        plant_markers(path, schema)
    markers = {"row": list_row_markers(), "category": [CATEGORY_MARKER.encode()]}
    assert all(find_markers(markers, [path]) == {"row", "category"} for path in tables)

    with Deployment(tmp_path, coordinator_count=3, module="tests.privacy.recorded_command") as deployment:
        await deployment.provision(
            banks=banks,
            schema=schema,
            training=TrainingSettings(head="local", upload_bits=32, download_bits=32),
            rounds=RoundSettings(count=ROUND_COUNT, quorum=len(banks)),
            budget=BudgetSettings(limit_bytes=10**9),
            retention=RetentionSettings(payloads=True),
        )
        deployment.start_servers()
        for bank in banks:
            deployment.copy_bundle(bank)
            deployment.start_process("client", bank, "--data", data_directory / bank)
        await deployment.wait_until(lambda: all(deployment.processes[bank].poll() == 0 for bank in banks))
        assert "The run is finished" in (deployment.get_bundle(banks[0]) / "output.log").read_text()

        node = load_node(deployment.get_bundle(banks[0]))
        markers["head"] = []
        for bank in banks:
            head_markers = list_head_markers(load_node(deployment.get_bundle(bank)))
            assert find_markers(
                {"head": head_markers}, [deployment.get_state_directory(bank) / "progress.bin"]
            )
            markers["head"] += head_markers
        check_recording_is_complete(deployment, banks)

        assert find_markers(markers, list_traffic_files(deployment)) == set()
        assert find_markers(markers, list_server_files(deployment)) == set()
        updates = list(deployment.directory.glob("hosts/*/updates/*"))
        assert len(updates) >= len(banks) * ROUND_COUNT
        assert find_markers(markers, updates) == set()
        secrets = {key: text for bank in banks for key, text in list_upload_secrets(deployment, bank).items()}
        assert set(secrets.values()) == {"a seed", "a plain upload", "the mask of one upload"}
        server_paths = list_traffic_files(deployment) + list_server_files(deployment)
        assert list(unmasking.find_markers(secrets, server_paths)) == []
        markers["upload"] = [next(key for key, text in secrets.items() if text == "a plain upload")]

        # Positive control: the same searches find what a bank does send.
        await leak_markers(node, markers)
        assert find_markers(markers, list_traffic_files(deployment)) == set(markers)
        assert find_markers(markers, list_server_files(deployment)) == set(markers)
        (path := tmp_path / "leak").write_bytes(b"x" + markers["upload"][0])
        assert list(unmasking.find_markers(secrets, [path])) == [f"{path} contains a plain upload"]
