"""Rotation keeps the audit's evidence, and a reader sees each event once while the log rotates."""

import subprocess
import sys

from fallowmere.audit.event_logs import EVENT_NAMES
from fallowmere.events import EVIDENCE_EVENTS, read_events

EVENT_COUNT = 20_000
PROGRAM = f"""
import pathlib, fallowmere.events as events
events.MAX_FILE_BYTES = 20_000
events.open_event_log(pathlib.Path())
for number in range({EVENT_COUNT}):
    events.log_event("round_committed", round=number)
    events.log_event("request_refused")
"""


def list_rounds(directory):
    return [event["round"] for event in read_events(directory) if event["event"] == "round_committed"]


def test_every_event_that_the_audit_reads_is_archived():
    assert EVENT_NAMES == EVIDENCE_EVENTS


def test_evidence_outlasts_rotation_and_other_events_do_not(tmp_path):
    with subprocess.Popen([sys.executable, "-c", PROGRAM], cwd=tmp_path) as process:
        while process.poll() is None:
            rounds = list_rounds(tmp_path)
            assert rounds == list(range(len(rounds)))
    assert process.returncode == 0
    assert list_rounds(tmp_path) == list(range(EVENT_COUNT))
    names = [event["event"] for event in read_events(tmp_path)]
    assert names[0] == "process_started"
    assert 0 < names.count("request_refused") < EVENT_COUNT / 10
