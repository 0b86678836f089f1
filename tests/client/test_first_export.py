"""Which exports make the rounds wait."""

from contextlib import suppress
from unittest import mock

import pytest

from fallowmere.client import versions
from fallowmere.client.versions import VersionInstaller
from fallowmere.errors import FallowmereError
from fallowmere.work_priority import Work, is_announced, priority_lock_path
from tests.client.scripted_session import wait_until


def create_installer(tmp_path, model="full", current=None):
    priority_lock_path.set(tmp_path / "priority.lock")
    run, store = (
        mock.Mock(**{"spec.training.model": model}),
        mock.Mock(**{"read_current.return_value": current}),
    )
    return VersionInstaller(run, mock.Mock(), mock.Mock(), store, tmp_path / "export.lock")


@pytest.mark.parametrize(
    ("model", "current", "is_expected"),
    [("full", None, True), ("full", "1", False), ("own:model", None, False)],
)
async def test_only_the_first_attempt_at_a_first_export_is_announced(tmp_path, model, current, is_expected):
    installer, announcements = create_installer(tmp_path, model, current), []

    async def fail_export(_):
        announcements.append(is_announced(Work.FIRST_EXPORT))
        raise FallowmereError("the disk is full")

    with mock.patch.object(installer, "_install_export", fail_export):
        for _ in range(2):
            with suppress(FallowmereError):
                await installer.export_version()
            assert not is_announced(Work.FIRST_EXPORT)
    assert announcements == [is_expected, False]


async def test_announcement_of_a_long_export_ends(tmp_path, monkeypatch):
    monkeypatch.setattr(versions, "MAX_PRECEDENCE_SECONDS", 0.01)
    installer = create_installer(tmp_path)
    with mock.patch.object(
        installer, "_install_export", lambda _: wait_until(lambda: not is_announced(Work.FIRST_EXPORT))
    ):
        await installer.export_version()


async def test_export_is_announced_again_when_it_gets_its_turn(tmp_path, monkeypatch):
    installer, announcements = create_installer(tmp_path), []
    installer.run.read_progress.return_value = None

    async def load_after_first_announcement():
        await wait_until(lambda: not is_announced(Work.FIRST_EXPORT))
        monkeypatch.setattr(versions, "MAX_PRECEDENCE_SECONDS", 600)

    async def fail_export(*_):
        announcements.append(is_announced(Work.FIRST_EXPORT))
        raise FallowmereError("the disk is full")

    monkeypatch.setattr(versions, "MAX_PRECEDENCE_SECONDS", 0.01)
    monkeypatch.setattr(versions, "_run_export", fail_export)
    monkeypatch.setattr(installer, "_load_model_blob", load_after_first_announcement)
    with pytest.raises(FallowmereError):
        await installer.export_version()
    assert announcements == [True]
