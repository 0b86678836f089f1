"""Lengthens the failure detectors' timeouts in each Python process that has this directory on its path.

A test that counts uploads, epochs or connections assumes that its own faults are the only ones. On a loaded
machine, a stall of a second is another, to which the product rightly responds. See the fixture
`long_timeouts` in tests/conftest.py.
"""

import sys
from importlib.machinery import PathFinder

FACTOR = 5
# The constants that are multiplied by FACTOR, by module.
CONSTANT_NAMES = {
    "fallowmere.aggregator.outages": ("SILENCE_SECONDS",),
    "fallowmere.aggregator.sessions": ("ISOLATION_SECONDS",),
    "fallowmere.client.router": ("HEDGE_SECONDS",),
    "fallowmere.coordinator.epoch": ("ISOLATION_SECONDS",),
    "fallowmere.masking.abandonment": ("HOLDER_TIMEOUT_SECONDS", "SEALED_HOLDER_TIMEOUT_SECONDS"),
    "fallowmere.protocol.membership": (
        "LAG_SUSPENSION_SECONDS",
        "LATE_SECONDS",
        "LATENESS_MARGIN_SECONDS",
        "LIVENESS_TIMEOUT_SECONDS",
        "MAX_LAG_SECONDS",
    ),
    "fallowmere.protocol.routing": ("MIN_SILENCE_MARGIN_SECONDS",),
    "fallowmere.protocol.scheduler": ("TAKEOVER_WAIT_SECONDS",),
    "fallowmere.protocol.sum_tracker": ("MIN_SUM_TIMEOUT_SECONDS",),
    "fallowmere.replication.election.campaign": ("UNREACHED_LEADER_SECONDS",),
    "fallowmere.replication.election.ranking": ("HANDOVER_COST_SECONDS",),
    "fallowmere.replication.peers": (
        "MAX_FAILURE_TIMEOUT_SECONDS",
        "MIN_FAILURE_TIMEOUT_SECONDS",
        "MIN_LEADER_TIMEOUT_SECONDS",
    ),
    "fallowmere.replication.recovery.timeouts": ("STALL_SECONDS",),
}


class ScalingFinder:
    """Scales a module's constants as soon as it has run, so that its importers copy the scaled values."""

    @staticmethod
    def find_spec(name, path, target=None):
        if name not in CONSTANT_NAMES:
            return None
        spec = PathFinder.find_spec(name, path, target)
        execute_module = spec.loader.exec_module

        def execute_and_scale(module):
            execute_module(module)
            for constant_name in CONSTANT_NAMES[name]:
                setattr(module, constant_name, FACTOR * getattr(module, constant_name))

        spec.loader.exec_module = execute_and_scale
        return spec


sys.meta_path.insert(0, ScalingFinder)
