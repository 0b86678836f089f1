"""The audit recomputes a round in another process, so no array order may depend on the string hash seed."""

import os
import subprocess
import sys

PRINT_ARRAY_NAMES = """
import numpy as np
from fallowmere.bilevel.default import Fallowmere, FallowmereOptions
from fallowmere.bilevel.problem import BLOCKS, WARM_START

algorithm = Fallowmere("local", 1, FallowmereOptions())
state = algorithm.initialize({name: np.ones(4, np.float32) for name in (*BLOCKS, WARM_START)})
print(*state, *algorithm.get_view(state), *algorithm.get_model(state))
"""


def test_array_order_of_a_warm_start_is_the_same_for_all_hash_seeds():
    command = [sys.executable, "-c", PRINT_ARRAY_NAMES]
    environments = [os.environ | {"PYTHONHASHSEED": str(seed)} for seed in range(8)]
    assert len({subprocess.check_output(command, env=environment) for environment in environments}) == 1
