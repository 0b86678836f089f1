"""Expected failures of the protocol's state machines. Each asserts what a user would expect."""

import pytest

from fallowmere.protocol.ledger import Ledger
from fallowmere.protocol.scheduler import Scheduler
from tests.protocol.script import BUDGET, PARENTS
from tests.protocol.test_shared_ledger import write_entry

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


def test_lost_grant_with_a_long_timeout_keeps_no_expired_entries_of_another_run():
    scheduler = Scheduler(Ledger(BUDGET), PARENTS, epoch=1, now=0.0)
    write_entry(scheduler, "first", 1, banks="a", grant_seconds=1e6)
    writes = [
        write_entry(scheduler, "second", number, banks="b", now=200.0 * number) for number in range(100)
    ]
    stored_count = len(writes) - sum(len(write.obsolete) for write in writes)
    assert stored_count < 10
