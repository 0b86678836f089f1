"""Whether a stored export shows that the current version was restored by a rollback."""

from types import SimpleNamespace

import pytest

from fallowmere.client.model_store import VersionRecord
from fallowmere.client.versions import is_later_version


@pytest.mark.parametrize(
    ("number", "model", "expected"),
    [(1, "a", False), (3, "unlisted", True), (4, "d", True), (4, "lost", False), (5, "lost", False)],
)
def test_export_of_a_version_that_a_restore_has_lost_is_not_later(number, model, expected):
    versions = [SimpleNamespace(number=2, model_digest="b"), SimpleNamespace(number=4, model_digest="d")]
    catalog = SimpleNamespace(models=[SimpleNamespace(name="default", versions=versions)])
    record = VersionRecord(name="default", number=number, run="", model=model, bank="")
    assert is_later_version(record, 2, catalog) == expected
