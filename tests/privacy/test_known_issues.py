"""Expected failures of masking. Each asserts what a bank would expect."""

import shutil

import pytest

from fallowmere.data.schema import Schema
from fallowmere.stages.masked_histograms import MOMENTS, create_masked_segments
from fallowmere.training.aggregations import choose_aggregations
from fallowmere.training.settings import TrainingSettings
from fallowmere.transport.masking_keys import load_holder_key
from tests.support.bundles import get_member_credentials
from tests.support.tables import SCHEMA
from tests.transport.test_masking_keys import provision_members

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


def test_operators_copy_of_a_bundle_does_not_give_the_coordinators_masking_key(tmp_path):
    operator_directory = provision_members(tmp_path / "operator")
    host_directory = shutil.copytree(operator_directory, tmp_path / "host")
    copied_key, used_key = (
        load_holder_key(get_member_credentials(directory, "c1")).announcement.public_key
        for directory in (operator_directory, host_directory)
    )
    assert copied_key != used_key


def test_uploads_of_a_baseline_are_masked():
    assert set(choose_aggregations(TrainingSettings(algorithm="fedbio"), SCHEMA).values()) == {"masked"}


def test_limit_of_round_one_keeps_a_bank_from_outweighing_two_others_in_one_column():
    numeric = tuple(f"x{index}" for index in range(100))
    schema = Schema(numeric=numeric, categorical=("channel",), label="y", source="s", segment="channel")
    (segment,) = (item for item in create_masked_segments(schema) if item.name == MOMENTS)
    # The shares of one honest column add up to 1.
    assert segment.norm_limit <= 2
