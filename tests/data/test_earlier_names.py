"""The modules that the documents of bf1bf5d name."""

import importlib

from fallowmere.generator import truth


def test_truth_can_be_imported_under_its_earlier_name():
    assert importlib.import_module("fallowmere.data.generator.truth") is truth
