"""The leader applies a revocation by name and time to the serial numbers that aggregators report."""

import pytest

from fallowmere.protocol.refusals import RefusalError
from fallowmere.serial_numbers import (
    EPOCH_SECONDS,
    encode_cutoff,
)
from tests.protocol.script import start_round

NOW = EPOCH_SECONDS + 10**8


@pytest.mark.parametrize("revoked_name", ["a", "left"])
def test_leader_applies_a_cutoff_that_the_aggregator_has_not_received(revoked_name):
    script = start_round("a", "bc")
    script.upload("a")
    script.advance()
    script.connected = ["right"]
    script.leader.revoke_serials([encode_cutoff(revoked_name, NOW)])
    assert script.run_round() == "bc"


def test_report_of_an_aggregator_below_its_cutoff_is_refused():
    script = start_round()
    script.leader.revoke_serials([encode_cutoff("left", NOW)])
    with pytest.raises(RefusalError, match="left is revoked"):
        script.advance()
