"""Expected failures of commands that follow a lost answer. Each asserts what a user would expect."""

import shutil
from contextlib import suppress

import pytest

from fallowmere.control.service import NoLeaderError, Service
from fallowmere.errors import InputError
from tests.control.test_retries import LossyService


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/repeated-commands.md")
def test_rollback_that_is_repeated_from_a_copy_of_the_bundle_goes_back_one_version(tmp_path):
    service = LossyService(tmp_path / "original")
    other_service = Service(shutil.copytree(tmp_path / "original", tmp_path / "copy"))
    other_service._send_request = service._send_request
    for number in (2, 3):
        service.add_version()
        service.stored.change_series("promote_version", number)
    with pytest.raises(NoLeaderError):
        service.roll_back_model()
    with suppress(InputError):
        other_service.roll_back_model()
    current_number = service.stored.state.models["default"].current_number
    assert current_number == 2
