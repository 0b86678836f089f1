"""A pytest plugin that imitates another processor. CONTRIBUTING.md has the command.

It changes the last bit of half of the scaled values. A test that then fails depends on rounding.
"""

import os

import numpy as np

from fallowmere.data.encoding.scaling import Scaling


def perturb_scaling(scale_numbers, seed):
    """Return a replacement for `Scaling.scale_numbers`. Equal values stay equal, and so do 0 and 1."""

    def scale_and_perturb(scaling, numbers):
        values = np.ascontiguousarray(scale_numbers(scaling, numbers))
        bits = values.view(np.uint32)
        flips = ((bits + np.uint32(seed)) * np.uint32(0x9E3779B1 + 2 * seed)) >> np.uint32(31)
        return np.where(values == np.rint(values), values, (bits ^ flips).view(np.float32))

    return scale_and_perturb


def pytest_configure():
    Scaling.scale_numbers = perturb_scaling(Scaling.scale_numbers, int(os.environ["ROUNDING_SEED"]))
