"""Faults that never heal, between the leader, the aggregators and the banks."""

from collections import deque

import pytest

from fallowmere.protocol.actions import Resignation
from fallowmere.protocol.messages import Query, SumRequest
from fallowmere.transport.link import LINK_TIMEOUT_SECONDS
from fallowmere.transport.sums import SumUnavailableError, fetch_total
from tests.protocol.script import LAYOUT, RUN, STEP_SECONDS, Script, start_round
from tests.protocol.test_health import DENSE_LAYOUT, run_timed_rounds


class DelayedScript(Script):
    """The directives for `left` take `delay_seconds`."""

    delay_seconds = 0.0

    def __init__(self, **changes):
        self.resignation_times = []
        self._directives = deque()
        super().__init__(**changes)

    def send_directive(self, name):
        if name != "left":
            return super().send_directive(name)
        self._directives.append((self.now + self.delay_seconds, self.leader.get_directive(name, self.now)))
        while self._directives and self._directives[0][0] <= self.now:
            self.cores[name].receive_directive(self._directives.popleft()[1], self.now)
        return None

    def _apply_action(self, action):
        if isinstance(action, Resignation):
            self.resignation_times.append(self.now)
        super()._apply_action(action)


def start_delayed_round(left, right, **changes):
    script = DelayedScript(**changes)
    script.connect(left, "left")
    script.connect(right, "right")
    script.advance()
    return script


@pytest.mark.parametrize("delay_seconds", [0.9, 4.0])
@pytest.mark.parametrize("can_move", [False, True])
def test_aggregator_whose_latency_rises_loses_its_banks_or_is_used_again(delay_seconds, can_move):
    script = start_delayed_round("ab", "c", timeout_seconds=120.0)
    script.run_round()
    script.delay_seconds, commit_count = delay_seconds, 0
    while script.now < 60:
        if can_move and script.cores["left"].is_suspended:
            script.connect("ab", "right")
        script.upload(script.get_assigned_banks())
        script.advance(STEP_SECONDS)
        if script.seal:
            script.commit()
            commit_count += script.now > 20
    assert commit_count > 2
    assert script.suspensions[0] == ("left", False)


def test_aggregator_is_not_suspended_while_all_push_their_sums_slowly():
    script = start_round("ab", "c")
    script.upload("abc")
    script.connected = []
    for step in range(40):
        script.leader.scheduler.membership.receive_partial_report("left", script.now)
        if step < 20:
            script.leader.scheduler.membership.receive_partial_report("right", script.now)
        else:
            script.connected = ["right"]
        script.advance(0.25)
    script.connected = ["left", "right"]
    script.advance()
    assert (script.commit(), script.suspensions) == ("abc", [])


def test_sum_that_is_being_pushed_is_not_pulled_too():
    script = start_round("abc")
    script.connected = ["left"]
    script.advance(2)
    script.upload("ab")
    script.send_report("left")
    script.connected = []
    for _ in range(20):
        script.leader.scheduler.membership.receive_partial_report("left", script.now)
        script.advance(0.25)
    assert script.seal is None
    script.connected = ["left"]
    script.advance()
    assert script.commit() == "ab"


async def test_sum_of_an_unlisted_aggregator_is_unavailable():
    with pytest.raises(SumUnavailableError, match=r"aggregator added: .*run\.toml"):
        await fetch_total(None, {}, [SumRequest("added", 1, (), (), RUN)], LAYOUT)


def test_half_open_session_does_not_keep_a_restarted_bank_from_its_catch_up():
    script = start_round("a", "b", timeout_seconds=120.0)
    script.upload("b")
    core = script.cores["right"]
    query_id = core.open_query(Query("a", RUN))
    script.advance(7)
    core.discard_bank_state(query_id)
    script.advance()
    assert core.get_bank_state(query_id).run.unresolved_attempt is None


@pytest.mark.parametrize("layout", [LAYOUT, DENSE_LAYOUT], ids=["pushed", "pulled"])
def test_aggregator_that_makes_rounds_outlast_the_timeout_is_suspended(layout):
    script = start_round("abc", "def", layout=layout, cohort_size=6, quorum=6, timeout_seconds=2.0)
    run_timed_rounds(script, dict.fromkeys("abc", 3) | dict.fromkeys("def", 0.2), 2)
    assert script.suspensions[:1] == [("left", False)]


@pytest.mark.parametrize("right_banks", ["e", "efgh"])
def test_aggregator_whose_banks_never_deliver_is_suspended(right_banks):
    script = start_round("abcd", right_banks, cohort_size=8, quorum=5, timeout_seconds=2.0, staleness_limit=3)
    script.upload(right_banks)
    script.advance(7)
    assert script.suspensions == [("left", False)]


def test_invalid_pushed_sum_suspends_its_sender():
    script = start_round("a", "bc")
    script.upload("abc")
    for _ in range(2):
        script.advance(0.2)
        script.machine.sums.confirm_pushed_sums(["left", "right"])
        script.machine.fail_sum("left", "malformed", script.now)
    script.advance()
    assert (script.commit(), script.suspensions) == ("bc", [("left", False)])


@pytest.mark.parametrize(
    ("seconds", "expected"), [(5.5, ("abc", [])), (6.5, ("bc", [("left", False)]))], ids=["once", "twice"]
)
def test_aggregator_is_suspended_only_if_it_does_not_answer_a_second_sum_request(seconds, expected):
    script = start_round("a", "bc")
    script.upload("abc")
    script.advance()
    deadline = script.now + seconds
    while script.now < deadline:
        script.machine.sums.confirm_answer("right")
        script.advance(STEP_SECONDS)
    assert (script.commit(), script.suspensions) == expected


def test_one_lost_connection_suspends_no_aggregator():
    script = start_round("a", "bc")
    for _ in range(3):
        script.advance()
        script.upload("abc")
        script.advance()
        script.machine.fail_sum("left", "connection reset", script.now)
        script.advance(0.2)
        assert (script.commit(), script.suspensions) == ("abc", [])


@pytest.mark.parametrize("outcome", ["refused", "silent", "slow"])
def test_leader_resigns_if_it_gets_no_answer_to_its_sum_requests(outcome):
    script = start_delayed_round("abc", "")
    script.connected = ["left"]
    script.advance(2)
    script.upload("abc")
    while script.now < 20:
        script.advance(STEP_SECONDS)
        if script.seal and outcome == "refused":
            script.machine.fail_sum("left", "connection refused", script.now)
            script.seals.clear()
        elif script.seal and outcome == "slow":
            script.machine.sums.confirm_answer("left")
    assert bool(script.resignation_times) == bool(script.get_status().sum_failure) == (outcome != "slow")
    assert min(script.resignation_times, default=10) >= 10


def test_timeout_of_a_pulled_sum_follows_the_previous_round():
    script = start_round("abc")
    script.connected = ["left"]
    for expected_seal_count in (3, 1):
        script.advance(2)
        script.upload("abc")
        seals, sealed_at = [], script.now
        while script.now < sealed_at + 5:
            script.advance(STEP_SECONDS)
            if not seals or script.seal is not seals[-1]:
                seals, sealed_at = [*seals, script.seal], script.now
        assert (script.commit(), len(list(filter(None, seals)))) == ("abc", expected_seal_count)


def test_batch_takes_in_late_uploads_once_a_pull_has_failed():
    script = start_round("abc")
    core, admission = script.cores["left"], script.admit_offer(script.create_offer("c"))
    script.upload("ab")
    script.advance(1)
    core.accept_upload(admission, script.now)
    script.machine.fail_sum("left", "connection refused", script.now)
    script.advance()
    assert [entry.bank for entry in core.collectors[RUN].batch] == list("abc")


@pytest.mark.parametrize(("process_age_seconds", "expected_banks"), [(0.5, ""), (60.0, "abc")])
def test_restarted_leader_awaits_the_timeout_of_a_half_open_link(process_age_seconds, expected_banks):
    script = start_round("abc")
    script.connected = ["right"]
    script.upload("abc")
    script.elect_leader()
    script.leader.observe_process_start(script.now - process_age_seconds)
    script.connect("abc", "right")
    script.advance(LINK_TIMEOUT_SECONDS + 0.5)
    assert script.get_assigned_banks() == expected_banks
    script.advance(1)
    assert script.get_assigned_banks() == "abc"
