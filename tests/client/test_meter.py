import asyncio
import random
import time
from contextlib import closing, suppress

import pytest

from fallowmere.client import meter as meter_module
from fallowmere.client.meter import (
    METER_FILE_NAME,
    Meter,
    get_start_reserve,
    open_client_meter,
    open_export_meter,
    read_meter,
)
from fallowmere.errors import FallowmereError, InputError
from fallowmere.protocol.settings import BudgetSettings, RoundSettings, resolve_policy
from fallowmere.protocol.window import SlidingWindow

BUDGET_BYTES = 100_000


def create_policy(window_seconds=3600.0):
    budget = BudgetSettings(limit_bytes=BUDGET_BYTES, window_seconds=window_seconds)
    return resolve_policy(RoundSettings(), budget, job="job", bank_count=3)


def create_meter(directory, window_seconds=3600.0):
    return Meter(directory, create_policy(window_seconds))


async def send_bytes(meter, byte_count):
    await meter.wait_for_budget(byte_count)
    meter.count_bytes(byte_count)


async def test_clean_restart_keeps_the_exact_count(tmp_path):
    meter = create_meter(tmp_path)
    await send_bytes(meter, 60_000)
    meter.close()

    restarted = create_meter(tmp_path)
    assert read_meter(tmp_path).total_bytes == 60_000
    restarted.count_bytes(40_000)
    with pytest.raises(FallowmereError, match="exceed the budget"):
        restarted.count_bytes(1)


@pytest.mark.parametrize("request_sizes", [[60_000], [300] * 200, [20_000, 300, 39_700]])
async def test_crash_forgets_no_byte(tmp_path, request_sizes):
    meter = create_meter(tmp_path)
    for size in request_sizes:
        await send_bytes(meter, size)
    # A real crash would end the thread too.
    meter._files._file.flush()

    restarted = create_meter(tmp_path)
    with pytest.raises(FallowmereError, match="exceed the budget"):
        restarted.count_bytes(40_001)
    restarted.count_bytes(25_000)


async def test_request_waits_until_earlier_bytes_leave_the_window(tmp_path):
    meter = create_meter(tmp_path, window_seconds=0.3)
    started_at = time.monotonic()
    await send_bytes(meter, 60_000)
    await send_bytes(meter, 60_000)
    assert time.monotonic() - started_at >= 0.3


async def test_reboot_does_not_expire_charges(tmp_path, monkeypatch):
    meter = create_meter(tmp_path)
    await send_bytes(meter, 60_000)
    meter.close()
    boot_id_path = tmp_path / "boot_id"
    boot_id_path.write_text("another boot")
    monkeypatch.setattr(meter_module, "BOOT_ID_PATH", boot_id_path)
    with monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: 3590.0)
        with pytest.raises(FallowmereError, match="exceed the budget"):
            create_meter(tmp_path).count_bytes(60_000)
        patch.setattr(time, "monotonic", lambda: 3610.0)
        create_meter(tmp_path).count_bytes(60_000)


async def test_payload_larger_than_the_budget_is_an_error(tmp_path):
    with pytest.raises(InputError, match=r"budget\.limit_bytes leaves 100000"):
        await asyncio.wait_for(send_bytes(create_meter(tmp_path), BUDGET_BYTES + 1), 10)


def test_damaged_meter_is_not_treated_as_empty(tmp_path):
    (tmp_path / METER_FILE_NAME).write_text('{"format_version": 1, "char')
    with pytest.raises(InputError, match=METER_FILE_NAME):
        create_meter(tmp_path)


async def test_wiped_meter_adopts_the_ledger_and_leaves_room_for_another_start(tmp_path):
    meter = create_meter(tmp_path)
    meter.catch_up([(3000.0, 30_000), (0.0, 40_000)])
    room = BUDGET_BYTES - 70_000 - get_start_reserve(BUDGET_BYTES)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(meter.wait_for_budget(room + 1), 0.1)
    await send_bytes(meter, room)
    meter.close()

    restarted = create_meter(tmp_path)
    await send_bytes(restarted, get_start_reserve(BUDGET_BYTES))
    with pytest.raises(FallowmereError, match="exceed the budget"):
        restarted.count_bytes(1)


def test_client_and_repeated_exports_together_stay_within_the_budget(tmp_path):
    sent_bytes, export_count = 0, 0
    with open_client_meter(tmp_path, create_policy()) as client_meter:
        with suppress(FallowmereError):
            while True:
                client_meter.count_bytes(1000)
                sent_bytes += 1000
        with pytest.raises(FallowmereError, match=r"the next one fits in \d+ seconds"):
            while sent_bytes <= BUDGET_BYTES:
                with open_export_meter(tmp_path, create_policy()) as export_meter:
                    export_meter.count_bytes(2000)
                sent_bytes, export_count = sent_bytes + 2000, export_count + 1
    assert export_count > 0


@pytest.mark.parametrize("seed", range(10))
def test_merged_window_holds_the_greater_count_at_every_time(seed):
    rng = random.Random(seed)
    own, other = (sorted((rng.randrange(100), rng.randrange(1000)) for _ in range(8)) for _ in range(2))
    merged, separate = SlidingWindow(100, own), [SlidingWindow(100, own), SlidingWindow(100, other)]
    merged.merge_charges(other)
    for now in range(100, 201):
        assert merged.get_total(now) == max(window.get_total(now) for window in separate)


@pytest.mark.parametrize("restored_name", ["state", "copy"])
def test_larger_count_wins_after_the_meter_or_its_copy_is_restored(tmp_path, restored_name):
    (tmp_path / "state").mkdir()
    path, backup = tmp_path / restored_name / METER_FILE_NAME, None
    for _ in range(5):
        with closing(Meter(tmp_path / "state", create_policy(), copy_directory=tmp_path / "copy")) as meter:
            meter.count_bytes(BUDGET_BYTES // 5)
        path.write_bytes(backup := backup or path.read_bytes())
    meter = Meter(tmp_path / "state", create_policy(), copy_directory=tmp_path / "copy")
    with closing(meter), pytest.raises(FallowmereError, match="exceed the budget"):
        meter.count_bytes(1)
