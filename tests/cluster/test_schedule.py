import json
import re
from pathlib import Path

import msgspec
import pytest

from fallowmere import api
from fallowmere.cluster.addresses import PortReservations
from fallowmere.cluster.faults.schedule import BANK_PHASES, Kill, LeaderPhaseName
from fallowmere.cluster.faults.targets import TargetResolver
from fallowmere.cluster.topology import plan_run
from fallowmere.failpoints import ClientPhase, RoundPhase
from tests.support.tables import SCHEMA

BANKS = [f"bank-{index:04}" for index in range(20)]


def create_resolver(schedule):
    with PortReservations() as reservations:
        return TargetResolver(plan_run(api.SimulationSettings(), SCHEMA, BANKS, reservations), schedule)


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        ({"action": "explode", "target": "leader"}, "explode"),
        ({"action": "kill"}, "target"),
        ({"action": "kill", "target": "leader", "phase": "lunch"}, "lunch"),
        ({"action": "kill", "target": "leader", "duration": 3}, "duration"),
        ({"action": "kill", "target": "leaf-9"}, "'leaf-9', which matches no node"),
        ({"action": "partition", "target": "leader", "peers": ["x*"]}, "matches no node"),
        ({"action": "roll_back", "target": "leader", "round": 3, "to_round": 3}, "must be less than round"),
        ({"action": "duplicate", "target": "leader"}, "must be banks"),
    ],
)
def test_invalid_schedule_is_refused(tmp_path, fault, message):
    path = tmp_path / "faults.json"
    path.write_text(json.dumps({"faults": [fault]}))
    with pytest.raises(api.InputError, match=message):
        create_resolver(api.load_schedule(path))


def test_selectors():
    resolver = create_resolver(api.FaultSchedule(groups={"north": ("bank-001[89]", "leaf-2")}, faults=()))
    resolver.leader = "coordinator-2"
    assert resolver.find_nodes(("north", "leader")) == {"bank-0018", "bank-0019", "leaf-2", "coordinator-2"}
    assert resolver.find_nodes("followers") == {"coordinator-1", "coordinator-3"}
    assert resolver.find_nodes("aggregators") == {"branch-1", "leaf-1", "leaf-2"}


def test_seed_determines_the_drawn_targets():
    def draw_targets(seed):
        return create_resolver(api.FaultSchedule(seed=seed, faults=())).draw_targets(
            Kill(target="banks", count=5)
        )

    assert draw_targets(1) == draw_targets(1) != draw_targets(2)
    assert len(set(draw_targets(1))) == 5


def test_schedule_can_name_every_phase_of_a_round():
    assert list(LeaderPhaseName.__args__) == list(RoundPhase)
    assert set(ClientPhase) - set(BANK_PHASES) == {ClientPhase.PREDICT}


def test_documented_schedules_are_valid():
    manual = (Path(__file__).parents[2] / "docs" / "faults.md").read_text()
    examples = re.findall(r"```json\n(.*?)```", manual, re.DOTALL)
    assert examples
    for example in examples:
        create_resolver(msgspec.json.decode(example, type=api.FaultSchedule))
