"""The progress line of `status` and the dashboard, for scripted states of the leader."""

from fallowmere.monitoring.cluster_status import describe_progress
from tests.protocol.script import Script


def test_bank_that_vanishes_with_its_grant_is_reported_before_the_timeout():
    script = Script()
    script.poll("ab")
    script.advance()
    script.upload("a")
    script.get_leaf("b").close_poll("b")
    script.advance()
    assert "1 bank working" in describe_progress(script.leader.get_status(script.now))
    script.advance(2)
    progress = describe_progress(script.leader.get_status(script.now))
    assert progress.startswith("Round 1: waiting for banks; 1 available for a quorum of 2")
    assert "1 more overdue" in progress
