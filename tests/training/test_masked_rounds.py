"""The trainers' masked rounds: which stages have them, their replay, and rounds without a usable sum."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fallowmere.data.schema import SCHEMA_FILE_NAME, load_schema
from fallowmere.errors import InputError
from fallowmere.masking.layout import MaskedLayout
from fallowmere.masking.masked_sum import add_encoded_uploads
from fallowmere.privacy.census import FINGERPRINT_SEGMENT, TOKEN_SEGMENT
from fallowmere.privacy.keys import CategoryKey
from fallowmere.protocol.settings import ABANDONED_COUNT_METRIC, is_final_round
from fallowmere.protocol.verdicts import REPEATED_SUM_METRIC
from fallowmere.stages.masked_rounds import OVERFLOW_METRIC
from fallowmere.stages.states import EvaluationState, TrainingState
from fallowmere.training.aggregations import choose_aggregations
from fallowmere.training.server import ServerTrainer
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from fallowmere.training.state import ServerState
from fallowmere.training.state_deltas import decode_delta

SETTINGS = TrainingSettings(local_steps=3)


@pytest.fixture
def create_masked(data_directory):
    def create_simulator(**arguments):
        return Simulator(
            SETTINGS, data_directory, data_directory.parent / "cache", is_masked=True, **arguments
        )

    return create_simulator


def add_uploads(simulator, bank_ids):
    uploads = (simulator.train_bank(bank_id, simulator.get_view())[0] for bank_id in bank_ids)
    return add_encoded_uploads(simulator.result.layout, uploads)


def test_every_round_is_masked_applied_and_replayed_without_the_leaders_settings(create_masked):
    simulator = create_masked(round_count=17)
    auditor, state, stages = ServerTrainer(SETTINGS, simulator.schema), ServerState(), set()
    state.apply_result(simulator.result)
    for index in range(17):
        layout, cohort = simulator.result.layout, simulator.draw_cohort(3)
        public_names = {segment.name for segment in layout.segments if segment.is_public}
        assert layout.is_masked and public_names == (set() if index else {TOKEN_SEGMENT, FINGERPRINT_SEGMENT})
        stages.add(type(simulator.state.stage))
        simulator.server.cohort_size = 3 + index % 2
        total = add_uploads(simulator, cohort)
        metrics = simulator.commit_sum(total)
        assert not metrics["skipped"] and (REPEATED_SUM_METRIC in metrics) == (index in (13, 14, 15))
        result = auditor.merge_round(state, total, len(cohort), decode_delta(simulator.result.state).header)
        assert (result.state, result.layout) == (simulator.result.state, simulator.result.layout)
        state.apply_result(result)
    assert stages >= {TrainingState, EvaluationState}


@pytest.mark.parametrize("round_count", [0, 1, 2])
def test_round_without_a_sum_is_repeated(create_masked, round_count):
    simulator = create_masked()
    for _ in range(round_count):
        simulator.run_round(simulator.bank_ids[:3])
    stage, segments = simulator.state.stage, simulator.result.layout.segments
    result = simulator.server.skip_round(simulator.state)
    simulator.state.apply_result(result)
    assert not result.is_applied and simulator.state.round == round_count + 1
    assert (simulator.state.stage, result.layout.segments, result.layout.is_masked) == (stage, segments, True)


def test_rounds_without_a_sum_count_towards_nothing(create_masked):
    schedules = []
    for skipped_indices in ((), (0, 5, 12, 13, 16)):
        simulator, steps = create_masked(round_count=17), []
        for index in range(17):
            if index in skipped_indices:
                metrics = simulator.commit_sum(add_uploads(simulator, ()))
                assert not is_final_round(17, simulator.state.round, metrics)
                assert (REPEATED_SUM_METRIC in metrics) == (index == 0 or index >= 13)
            steps.append((type(simulator.state.stage), getattr(simulator.state.stage, "steps", ())))
            metrics = simulator.run_round(simulator.bank_ids[:3])
            assert is_final_round(17, simulator.state.round, metrics) == (index == 16)
        assert metrics.get(ABANDONED_COUNT_METRIC, 0) == len(skipped_indices)
        schedules.append(steps)
    assert schedules[0] == schedules[1]


def test_forged_checksum_voids_one_round_of_a_run(create_masked):
    simulator, skips = create_masked(), []
    for _ in range(2):
        simulator.run_round(simulator.bank_ids[:3])
    for _ in range(4):
        uploads = [
            simulator.train_bank(bank_id, simulator.get_view())[0] for bank_id in simulator.bank_ids[:3]
        ]
        uploads[0].values.elements[: MaskedLayout(simulator.result.layout).checksum_count] = 1
        skips.append(simulator.commit_sum(add_encoded_uploads(simulator.result.layout, uploads))["skipped"])
    assert skips == [1, 0, 0, 0]


def test_overflow_abandons_one_round(create_masked):
    simulator = create_masked(cohort_size=60)
    for _ in range(4):
        simulator.run_round(simulator.bank_ids)
    masking = simulator.state.header.masking
    masking = msgspec.structs.replace(masking, estimates=dict.fromkeys(masking.estimates, 0.01))
    simulator.state.header = msgspec.structs.replace(simulator.state.header, masking=masking)
    simulator.commit_sum(add_uploads(simulator, ()))
    # Equal uploads add up to a much larger norm than independent ones.
    for is_overflow in (True, False):
        upload, _ = simulator.train_bank(simulator.bank_ids[0], simulator.get_view())
        metrics = simulator.commit_sum(add_encoded_uploads(simulator.result.layout, [upload] * 120))
        assert (OVERFLOW_METRIC in metrics, bool(metrics["skipped"])) == (is_overflow, is_overflow)
        assert metrics[ABANDONED_COUNT_METRIC] == 2
    assert simulator.result.layout.masking.has_checksums


def test_whole_cohort_fits_after_a_round_with_few_banks(create_masked):
    simulator = create_masked()
    for count in (8, 8, 8, 2, 2, 2, 2, 8):
        assert not simulator.run_round(simulator.bank_ids[:count])["skipped"]


def test_repeated_census_does_not_sum_the_histograms_again(create_masked):
    simulator = create_masked()
    first, second = simulator.bank_ids[:2]
    simulator.clients[second]._category_key = CategoryKey.from_seed(99)
    simulator.run_round([first, second])
    layout, center = simulator.result.layout, simulator.state.scaling["center"]
    assert simulator.state.stage.tied_fingerprints
    assert [segment.name for segment in layout.segments if not segment.is_public] == ["presence"]
    simulator.run_round([first, *simulator.bank_ids[2:4]])
    assert simulator.state.stage == TrainingState()
    np.testing.assert_array_equal(simulator.state.scaling["center"], center)


def test_simulator_is_reproducible_from_its_seed(create_masked):
    first, second = create_masked(), create_masked()
    for simulator in (first, second) * 3:
        simulator.run_round(simulator.draw_cohort(3))
    assert first.result.state == second.result.state


def test_batches_follow_from_a_new_secret(create_masked):
    simulator = create_masked()
    simulator.run_round(simulator.bank_ids)
    client, view = simulator.clients[simulator.bank_ids[0]], simulator.get_view()
    states = [client.train_masked(view, None, secret=secret)[1] for secret in (b"a", b"a", None, None)]
    assert states[0] == states[1] and len(set(states)) == 3


def test_bank_sends_nothing_but_the_census_unmasked(create_masked):
    simulator = create_masked()
    view, client = simulator.get_view(), simulator.clients[simulator.bank_ids[0]]
    with pytest.raises(ValueError, match="is masked"):
        client.train_on_view(view, None)
    segments = tuple(msgspec.structs.replace(item, is_public=True) for item in view.header.layout.segments)
    layout = msgspec.structs.replace(view.header.layout, segments=segments)
    with pytest.raises(InputError, match="bin_moments"):
        client.train_masked(replace(view, header=msgspec.structs.replace(view.header, layout=layout)), None)


@pytest.mark.parametrize(
    ("settings", "expected"),
    [({}, "masked"), ({"model": "full"}, "masked"), ({"algorithm": "fedavg"}, "plain")],
)
def test_only_the_default_algorithm_is_masked(data_directory, settings, expected):
    aggregations = choose_aggregations(
        TrainingSettings(**settings), load_schema(data_directory / SCHEMA_FILE_NAME)
    )
    assert {aggregations[name] for name in ("encoding", "training", "evaluation")} == {expected}
