"""The events that a node prints on standard error."""

import logging
from pathlib import Path

import fallowmere
from fallowmere import events
from fallowmere.cli._event_echo import ECHOED_EVENTS, echo_events
from fallowmere.events import log_event


def test_selected_events_are_printed_once_and_escaped(caplog, capsys):
    caplog.set_level(logging.INFO, events.__name__)
    with echo_events():
        for _ in range(2):
            log_event("gate_waiting", reason="two\nlines")
            log_event("upload_accepted", bank="bank-a")
        log_event("round_committed", run="a", round=3, state="0" * 64)
    log_event("round_committed", round=4)
    assert capsys.readouterr().err == "gate_waiting reason='two\\nlines'\nround_committed round=3 run='a'\n"


def test_every_echoed_event_is_logged_somewhere():
    paths = Path(fallowmere.__file__).parent.rglob("*.py")
    source = "".join(path.read_text() for path in paths if path.parent.name != "cli")
    assert {name for name in ECHOED_EVENTS if f'"{name}"' not in source} == set()
