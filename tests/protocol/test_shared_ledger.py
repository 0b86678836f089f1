"""One ledger under several runs, and under settings that change between two leaders."""

import random

import msgspec
import pytest
from msgspec.structs import replace

from fallowmere.protocol.ledger import Ledger, LedgerEntry, OpenAttempt
from fallowmere.protocol.messages import Grant, Statement
from fallowmere.protocol.scheduler import Scheduler
from fallowmere.protocol.window import get_request_bound
from fallowmere.replication.leadership import MAX_WRITE_BYTES
from tests.protocol.script import BUDGET, LAYOUT, PARENTS, RUN, Script, start_round


def write_entry(scheduler, run_id, round_number, attempt=0, banks="", grant_seconds=10.0, now=0.0):
    sequence = scheduler.ledger.sequence + 1
    grants = tuple(Grant(sequence, bank, "left", round_number, attempt, 1000, now) for bank in banks)
    scheduler.begin_write(now, OpenAttempt(run_id, round_number, attempt, {}), grants, grant_seconds)
    return scheduler.confirm_write()


def test_shorter_timeout_of_a_new_leader_releases_no_open_grant_early():
    script = start_round()
    script.connected = []
    script.policies[RUN] = replace(script.policy, timeout_seconds=1.0)
    script.elect_leader()
    # An upload in the last of the grant's 20 seconds stays in the window for 100 more.
    script.advance(115)
    assert script.get_status().usage_by_bank["a"] == get_request_bound(LAYOUT.payload_size)
    script.advance(10)
    assert script.get_status().usage_by_bank["a"] == 0


def test_runs_share_the_usage_but_not_the_round_or_the_attempt():
    scheduler = Scheduler(Ledger(BUDGET), PARENTS, epoch=1, now=0.0)
    writes = [
        write_entry(scheduler, "first", 7, banks="ab"),
        write_entry(scheduler, "second", 7, banks="a"),
        write_entry(scheduler, "first", 7, attempt=1),
        write_entry(scheduler, "second", 7),
        write_entry(scheduler, "second", 8),
    ]
    assert [write.is_abort for write in writes] == [False, False, True, False, False]
    assert [write.obsolete for write in writes] == [(), (), (), (3,), (4,)]
    # Entry 5 repeats the abort that entry 3 recorded.
    successor = Ledger(BUDGET, [write.entry for write in writes if write.entry.sequence not in (3, 4)])
    assert successor.get_open_attempt("first", 7).attempt == 1
    assert [grant.bank for grant in successor.list_grants("first")] == ["a", "b"]
    assert (successor.get_open_attempt("second", 8).attempt, successor.list_grants("second")) == (0, [])
    assert successor.get_usages(0.0) == {"a": 2000, "b": 1000}


def test_grant_expires_although_an_earlier_one_of_another_run_lives_longer():
    scheduler = Scheduler(ledger := Ledger(BUDGET), PARENTS, epoch=1, now=0.0)
    write_entry(scheduler, "first", 1, banks="a", grant_seconds=1e6)
    write_entry(scheduler, "second", 1, banks="b", grant_seconds=10.0)
    assert ledger.get_reservation_delay("b", ledger.max_reservable_bytes, 0.0) == 110.0
    assert write_entry(scheduler, "second", 1, now=111.0).obsolete == ()
    assert ledger.get_usages(111.0) == {"a": 1000, "b": 0}


def test_entry_whose_grants_are_closed_leaves_after_one_window():
    scheduler = Scheduler(ledger := Ledger(BUDGET), PARENTS, epoch=1, now=0.0)
    entry = write_entry(scheduler, "first", 1, banks="a", grant_seconds=1e6).entry
    statement = Statement(
        incarnation=entry.grants[0].incarnation, number=1, bytes_by_bank={"a": 900}, closed_grants=((1, "a"),)
    )
    ledger.apply_entry(replace(entry, sequence=2, round=2, grants=(), statements=(statement,)))
    assert [ledger.pop_obsolete_entries(time) for time in (99.0, 101.0)] == [(), (1, 2)]


def test_each_grant_stays_charged_for_the_lifetime_of_its_own_run():
    scheduler = Scheduler(Ledger(BUDGET), PARENTS, epoch=1, now=0.0)
    write_entry(scheduler, "first", 1, banks="a", grant_seconds=10.0)
    write_entry(scheduler, "second", 1, banks="b", grant_seconds=500.0)
    for now, expected in ((111.0, {"a": 0, "b": 1000}), (601.0, {"a": 0, "b": 0})):
        write_entry(scheduler, "first", 1, now=now)
        assert scheduler.ledger.get_usages(now) == expected


def test_lost_grant_with_a_long_timeout_keeps_no_expired_entries_of_another_run():
    scheduler = Scheduler(Ledger(BUDGET), PARENTS, epoch=1, now=0.0)
    write_entry(scheduler, "first", 1, banks="a", grant_seconds=1e6)
    writes = [
        write_entry(scheduler, "second", number, banks="b", now=200.0 * number) for number in range(100)
    ]
    stored_count = len(writes) - sum(len(write.obsolete) for write in writes)
    assert stored_count < 10


@pytest.mark.parametrize("seed", range(20))
def test_stored_entries_give_a_new_leader_the_open_grants_that_the_previous_one_had(seed):
    rng, ledger, stored, now = random.Random(seed), Ledger(BUDGET), {}, 0.0
    for sequence in range(1, 200):
        now += rng.uniform(0, 40)
        closed = tuple((grant.sequence, grant.bank) for grant in ledger.open_grants if rng.random() < 0.4)
        grants = tuple(Grant(sequence, bank, "left", sequence, 0, 1000, now) for bank in rng.sample("abc", 2))
        statement = Statement(
            incarnation=grants[0].incarnation, number=sequence, bytes_by_bank={"a": 7}, closed_grants=closed
        )
        run, grant_seconds = rng.choices([("short", 10.0), ("long", 1500.0)], [9, 1])[0]
        stored[sequence] = LedgerEntry(
            sequence=sequence,
            time=now,
            run_id=run,
            round=sequence,
            attempt=0,
            grants=grants,
            grant_seconds=grant_seconds,
            statements=(statement,),
        )
        for obsolete in ledger.pop_obsolete_entries(now):
            del stored[obsolete]
        ledger.apply_entry(stored[sequence])
        successor = Ledger(BUDGET, stored.values())
        assert set(successor.open_grants) == set(ledger.open_grants)


@pytest.mark.parametrize("aggregator_count", [1, 3])
def test_bytes_of_the_most_banks_with_the_longest_names_are_recorded_in_entries_that_fit_a_write(
    aggregator_count,
):
    script, banks = Script(), [f"{index:0200}" for index in range(20_000)]
    for core in list(script.cores.values())[:aggregator_count]:
        for bank in banks:
            core.meter_bytes(bank, 2000, script.now)
    script.advance(25)
    assert max(len(msgspec.msgpack.encode(entry)) for entry in script.entries) < MAX_WRITE_BYTES / 3
    assert script.leader.scheduler.ledger.get_usages(script.now) == dict.fromkeys(
        banks, 2000 * aggregator_count
    )
