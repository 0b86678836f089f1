"""The audit's memory does not grow with the number of rounds in other runs."""

import tracemalloc

import msgspec
from msgspec.structs import replace

from fallowmere import api
from fallowmere.audit import evidence
from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import Contribution, compute_record_digest, encode_record
from fallowmere.runs.spec import encode_spec
from fallowmere.toml_files import encode_toml
from tests.protocol.script import LAYOUT
from tests.support.bundles import create_run
from tests.support.records import create_initial_record

ROUND_COUNT = 50
BLOB = b"blob"


def write_history(directory, run_count):
    """Write what one replica, one aggregator and two banks store of `run_count` honest runs."""
    config, digest, clock = create_run(), compute_digest(BLOB), iter(range(10**9))
    (directory / "coordinators/coordinator-0/blobs").mkdir(parents=True)
    (directory / "coordinators/coordinator-0/blobs" / digest).write_bytes(BLOB)
    (directory / "run.toml").write_bytes(encode_toml(config))
    replica, aggregator, logs = "coordinators/coordinator-0", "aggregators/aggregator-0", {}

    def log_event(node, event, **fields):
        now = 10.0 * next(clock)
        if node not in logs:
            logs[node] = []
            log_event(node, "process_started", format_version=1, clock_id="clock")
        times = {"time": now, "monotonic": now, "started_at": now, "ended_at": now}
        logs[node].append(msgspec.json.encode({"event": event} | times | fields))

    lines, log_parent = [], None
    initial = replace(create_initial_record(config.get_policy(), LAYOUT), state=digest, view=digest)
    for run_index in range(run_count):
        spec = replace(config.get_spec(), id=f"{run_index:016x}") if run_index else config.get_spec()
        for number in range(ROUND_COUNT + 1):
            fields = {"run": spec.id, "round": number}
            contributions = tuple(Contribution(bank, digest, 0) for bank in config.banks if number)
            for bank, _, _ in map(msgspec.structs.astuple, contributions):
                log_event(f"clients/{bank}", "blob_received", digest=digest)
                log_event(f"clients/{bank}", "work_received", base=digest, view=digest, **fields)
                log_event(f"clients/{bank}", "payload_computed", base=digest, digest=digest, **fields)
                log_event(f"clients/{bank}", "bytes_sent", byte_count=1000)
                log_event(aggregator, "upload_accepted", bank=bank, digest=digest, size=1000, **fields)
            record = replace(
                initial,
                run_id=spec.id,
                spec_id=spec.id,
                spec="" if number else encode_spec(spec),
                index=len(lines),
                round=number,
                log_parent=log_parent,
                parent=log_parent if number else None,
                contributions=contributions,
            )
            lines.append(encode_record(record))
            log_parent = compute_record_digest(record)
            log_event(replica, "round_committed", state=digest, replicas=["coordinator-0"], **fields)
    (directory / replica / "commits.jsonl").write_bytes(b"\n".join([*lines, b""]))
    for node, events in logs.items():
        (directory / node).mkdir(parents=True, exist_ok=True)
        (directory / node / "events.jsonl").write_bytes(b"\n".join([*events, b""]))


def measure_peak_bytes(directory, run_count):
    write_history(directory, run_count)
    tracemalloc.start()
    try:
        report = api.audit_run(directory)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert (report.verdict, report.committed_rounds) == (api.Verdict.HELD, run_count * ROUND_COUNT), report
    return peak_bytes


def test_memory_grows_by_less_than_one_digest_for_each_round(tmp_path, monkeypatch):
    monkeypatch.setattr(evidence, "_MAX_BUFFERED_EVENT_COUNT", 200)
    _, short_bytes, long_bytes = (measure_peak_bytes(tmp_path / str(count), count) for count in (2, 10, 70))
    assert long_bytes - short_bytes < 64 * 60 * ROUND_COUNT
