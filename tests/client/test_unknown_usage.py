"""The meter of a bank whose other processes, past or present, may have spent the budget."""

import shutil
import socket
import time
from contextlib import suppress

import pytest

from fallowmere.client import meter as meter_module
from fallowmere.client.endpoint import MAX_RETRY_SECONDS
from fallowmere.client.meter import (
    EXPORT_METER_DIRECTORY_NAME,
    METER_FILE_NAME,
    Meter,
    get_export_share,
    get_preflight_delay,
    get_start_reserve,
    open_client_meter,
    open_export_meter,
    read_meter,
)
from fallowmere.errors import FallowmereError, InputError
from fallowmere.protocol.settings import BudgetSettings, RoundSettings, resolve_policy
from fallowmere.protocol.window import REQUEST_OVERHEAD_BYTES, get_connection_reserve

HANDSHAKE_BYTES = 2200
WINDOW_SECONDS = 3600.0


def create_policy(limit_bytes):
    return resolve_policy(RoundSettings(), BudgetSettings(limit_bytes=limit_bytes), job="job", bank_count=3)


def get_reserve(limit_bytes):
    return get_connection_reserve(limit_bytes, WINDOW_SECONDS) or get_start_reserve(limit_bytes)


@pytest.fixture
def clock(monkeypatch):
    """A list that holds the monotonic time."""
    clock = [1e6]
    monkeypatch.setattr(time, "monotonic", lambda: clock[0])
    return clock


def list_connection_times(meter, clock, seconds):
    """Connect once a second for `seconds`, whenever the meter allows it."""
    times, ends_at = [], clock[0] + seconds
    while clock[0] < ends_at:
        if not meter.get_delay(REQUEST_OVERHEAD_BYTES):
            meter.count_bytes(HANDSHAKE_BYTES)
            times.append(clock[0])
        clock[0] += 1
    return times


@pytest.mark.parametrize("limit_bytes", [200_000, 40_000_000])
@pytest.mark.parametrize("process_count", [1, 6])
def test_connections_before_the_catch_up_fit_the_start_reserve(tmp_path, clock, limit_bytes, process_count):
    times = []
    for _ in range(process_count):
        with open_client_meter(tmp_path, create_policy(limit_bytes)) as meter:
            times += list_connection_times(meter, clock, WINDOW_SECONDS / process_count)
    assert 0.6 < len(times) * HANDSHAKE_BYTES / get_reserve(limit_bytes) <= 1


def test_bank_keeps_trying_before_its_catch_up_and_is_not_limited_after_it(tmp_path, clock, monkeypatch):
    monkeypatch.setattr(meter_module, "get_connection_reserve", lambda *_: 0)
    with open_client_meter(tmp_path, create_policy(39_000_000)) as meter:
        list_connection_times(meter, clock, 100)
        assert len(list_connection_times(meter, clock, 900)) >= 10
        meter.catch_up([])
        assert len(list_connection_times(meter, clock, 100)) == 100
        meter.discard_usage()
        assert len(list_connection_times(meter, clock, 100)) < 60


def test_uptime_of_another_machine_expires_no_charge(tmp_path, clock, monkeypatch):
    meter = Meter(tmp_path, create_policy(100_000))
    meter.count_bytes(60_000)
    meter.close()
    (tmp_path / "boot_id").write_text("another boot")
    monkeypatch.setattr(meter_module, "BOOT_ID_PATH", tmp_path / "boot_id")
    monkeypatch.setattr(socket, "gethostname", lambda: "another-machine")
    meter = Meter(tmp_path, create_policy(100_000))
    with pytest.raises(FallowmereError, match="exceed the budget"):
        meter.count_bytes(60_000)
    clock[0] += WINDOW_SECONDS + 10
    meter.count_bytes(60_000)
    meter.close()


@pytest.mark.parametrize("process_count", [3, 100, 600])
@pytest.mark.parametrize(
    "limit_bytes",
    [
        40_000_000,
        39_000_000,
        6_500_000,
        pytest.param(200_000, marks=pytest.mark.xfail(strict=True, reason="no connection reserve")),
    ],
)
def test_connections_fit_the_reserve_however_often_the_disk_is_lost(
    tmp_path, clock, limit_bytes, process_count
):
    times = []
    for _ in range(process_count):
        with open_client_meter(tmp_path, create_policy(limit_bytes)) as meter:
            times += list_connection_times(meter, clock, WINDOW_SECONDS / process_count)
        for path in tmp_path.iterdir():
            path.unlink()
    assert len(times) * HANDSHAKE_BYTES <= get_reserve(limit_bytes)


def test_repeated_preflights_fit_their_share(tmp_path, clock):
    policy, byte_count = create_policy(40_000_000), 0
    for _ in range(60):
        with suppress(FallowmereError), open_export_meter(tmp_path, policy) as meter:
            meter.count_bytes(HANDSHAKE_BYTES)
            byte_count += HANDSHAKE_BYTES
        clock[0] += 10
    assert 0 < byte_count <= get_export_share(policy.budget_bytes)


@pytest.mark.parametrize("checks_per_disk", [1, 3, 40])
@pytest.mark.parametrize(
    "limit_bytes",
    [
        40_000_000,
        6_500_000,
        pytest.param(200_000, marks=pytest.mark.xfail(strict=True, reason="no connection reserve")),
    ],
)
def test_preflights_fit_the_reserve_however_often_the_disk_is_lost(
    tmp_path, clock, limit_bytes, checks_per_disk
):
    policy, byte_count, ends_at = create_policy(limit_bytes), 0, clock[0] + WINDOW_SECONDS
    while clock[0] < ends_at:
        for _ in range(checks_per_disk):
            with suppress(FallowmereError), open_export_meter(tmp_path, policy) as meter:
                clock[0] += get_preflight_delay(meter, policy, connection_count=2)
                meter.count_bytes(2 * HANDSHAKE_BYTES)
                byte_count += 2 * HANDSHAKE_BYTES
        shutil.rmtree(tmp_path / EXPORT_METER_DIRECTORY_NAME)
        clock[0] += 10 if limit_bytes < 1_000_000 else 1
    assert 0 < byte_count <= get_reserve(limit_bytes)


def test_preflight_with_an_older_meter_does_not_wait(tmp_path, clock):
    policy = create_policy(40_000_000)
    with open_export_meter(tmp_path, policy) as meter:
        assert 7 < get_preflight_delay(meter, policy, connection_count=2) < 8
        meter.count_bytes(2 * HANDSHAKE_BYTES)
    clock[0] += 15
    with open_export_meter(tmp_path, policy) as meter:
        assert get_preflight_delay(meter, policy, connection_count=2) == 0


def test_rolled_back_meter_pays_for_one_connection_at_once(tmp_path, clock):
    with open_client_meter(tmp_path, create_policy(40_000_000)):
        clock[0] += WINDOW_SECONDS
    with open_client_meter(tmp_path, create_policy(40_000_000)) as meter:
        assert len(list_connection_times(meter, clock, 2)) == 1


def test_connections_after_the_catch_up_fit_the_reserve_and_delay_no_upload(tmp_path, clock):
    byte_count = 0
    with open_client_meter(tmp_path, create_policy(40_000_000)) as meter:
        meter.catch_up([])
        for _ in range(int(WINDOW_SECONDS)):
            if not meter.get_connection_delay():
                meter.count_bytes(HANDSHAKE_BYTES, is_connection_setup=True)
                byte_count += HANDSHAKE_BYTES
            assert not meter.get_delay(1_000_000)
            clock[0] += 1
    assert 0.6 < byte_count / get_reserve(40_000_000) <= 1


def test_bank_can_connect_within_the_retry_interval_after_many_refusals(tmp_path, clock):
    with open_client_meter(tmp_path, create_policy(40_000_000)) as meter:
        clock[0] += WINDOW_SECONDS
        while not meter.get_delay(REQUEST_OVERHEAD_BYTES):
            meter.count_bytes(6 * HANDSHAKE_BYTES)
        assert meter.get_delay(REQUEST_OVERHEAD_BYTES) <= MAX_RETRY_SECONDS


def open_with_copy(open_meter, tmp_path, limit_bytes):
    """Open a meter whose state directory is empty, and whose copy is intact."""
    shutil.rmtree(tmp_path / "state", ignore_errors=True)
    (tmp_path / "state").mkdir()
    return open_meter(tmp_path / "state", create_policy(limit_bytes), tmp_path / "copy")


@pytest.mark.parametrize("process_count", [3, 100])
def test_connections_of_a_small_budget_fit_the_reserve_if_the_state_directory_is_lost(
    tmp_path, clock, process_count
):
    times = []
    for _ in range(process_count):
        with open_with_copy(open_client_meter, tmp_path, 200_000) as meter:
            times += list_connection_times(meter, clock, WINDOW_SECONDS / process_count)
    assert 0 < len(times) * HANDSHAKE_BYTES <= get_reserve(200_000)


def test_preflights_fit_their_share_if_the_state_directory_is_lost(tmp_path, clock):
    byte_count = 0
    for _ in range(60):
        with suppress(FallowmereError), open_with_copy(open_export_meter, tmp_path, 40_000_000) as meter:
            meter.count_bytes(HANDSHAKE_BYTES)
            byte_count += HANDSHAKE_BYTES
        clock[0] += 10
    assert 0 < byte_count <= get_export_share(40_000_000)


@pytest.mark.parametrize("is_crashed", [False, True])
def test_charges_outlive_the_state_directory_and_the_ledger(tmp_path, clock, is_crashed):
    meter = open_with_copy(open_client_meter, tmp_path, 1_000_000).thing
    meter.catch_up([])
    meter.count_bytes(900_000)
    if is_crashed:
        meter._files._file.close()
    else:
        meter.close()
    clock[0] += 600
    with open_with_copy(open_client_meter, tmp_path, 1_000_000) as meter:
        meter.catch_up([])
        assert meter.get_delay(200_000) >= WINDOW_SECONDS - 600
        clock[0] += WINDOW_SECONDS + 10
        assert not meter.get_delay(200_000)


def test_changed_digit_in_a_meter_is_repaired_from_the_copy_or_named(tmp_path, clock):
    policy, path = create_policy(1_000_000), tmp_path / "state" / METER_FILE_NAME
    with open_with_copy(open_client_meter, tmp_path, 1_000_000) as meter:
        meter.catch_up([])
        meter.count_bytes(900_000)
    path.write_bytes(path.read_bytes().replace(b"900000", b"100000"))
    with pytest.raises(InputError, match=METER_FILE_NAME):
        open_client_meter(path.parent, policy)
    with open_client_meter(path.parent, policy, tmp_path / "copy") as meter:
        assert meter.get_delay(200_000) > WINDOW_SECONDS - 10


def test_meter_works_where_its_copy_cannot_be_written(tmp_path, clock):
    (tmp_path / "copy").touch()
    with open_with_copy(open_client_meter, tmp_path, 1_000_000) as meter:
        meter.count_bytes(1000)
    assert read_meter(tmp_path / "state").total_bytes == 1000


@pytest.mark.parametrize("import_seconds", [1, 3, 4, 60])
def test_imports_pay_for_one_connection_at_most(tmp_path, clock, import_seconds):
    times, ends_at = [], clock[0] + WINDOW_SECONDS
    while (start_time := clock[0]) < ends_at:
        clock[0] += import_seconds
        with open_client_meter(tmp_path, create_policy(40_000_000), start_time=start_time) as meter:
            assert meter.get_connection_delay() == pytest.approx(max(3.9 - import_seconds, 0), abs=0.1)
            clock[0] += meter.get_connection_delay() + 1e-3
            meter.count_bytes(HANDSHAKE_BYTES)
            times.append(clock[0])
            assert meter.get_connection_delay() > 2
        for path in tmp_path.iterdir():
            path.unlink()
    assert len(times) * HANDSHAKE_BYTES <= get_reserve(40_000_000)
