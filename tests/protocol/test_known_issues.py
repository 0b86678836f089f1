"""Expected failures of the protocol's state machines. Each asserts what a user would expect."""

import pytest

from fallowmere.protocol.groups import MIN_GROUP_SIZE
from fallowmere.protocol.ledger import Ledger
from fallowmere.protocol.records import Contribution
from fallowmere.protocol.scheduler import Scheduler
from fallowmere.protocol.verdicts import Verdicts
from tests.protocol.script import BUDGET, PARENTS
from tests.protocol.test_shared_ledger import write_entry

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


def test_repeated_sum_differs_from_both_earlier_sums_in_a_whole_group():
    earlier_sums = ["abcdefgh", "cdefg"]
    uploads = {Contribution(bank=bank, digest=bank, attempt=0) for bank in "abcdeg"}
    # The banks "abcde" have the quorum, and differ from these sums in 3 and 4 banks.
    sealed = {entry.bank for entry in Verdicts(False, {}).widen_differences(uploads, earlier_sums, quorum=5)}
    differences = [sealed.symmetric_difference(banks) for banks in earlier_sums]
    assert min(map(len, differences)) >= MIN_GROUP_SIZE, differences


def test_lost_grant_with_a_long_timeout_keeps_no_expired_entries_of_another_run():
    scheduler = Scheduler(Ledger(BUDGET), PARENTS, epoch=1, now=0.0)
    write_entry(scheduler, "first", 1, banks="a", grant_seconds=1e6)
    writes = [
        write_entry(scheduler, "second", number, banks="b", now=200.0 * number) for number in range(100)
    ]
    stored_count = len(writes) - sum(len(write.obsolete) for write in writes)
    assert stored_count < 10
