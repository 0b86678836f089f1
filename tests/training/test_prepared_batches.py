"""The legitimate rows that a bank of a large consortium chooses before its round."""

import shutil
from dataclasses import replace
from functools import partial
from unittest import mock

import numpy as np
import pyarrow.parquet as pq
import pytest

from fallowmere.bilevel.default.outliers import measure_disagreement
from fallowmere.data.indexing.index import open_index
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.models.fraud import fit, objective, score_sampling
from fallowmere.training import job
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

BANK_COUNT, MEMBER_COUNT = 4, 2
LEGITIMATE_ROWS = 600  # A large network draws twice as many.
SECRET = bytes(32)


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("large") / "data"
    generate_data(directory, GeneratorSettings(bank_count=BANK_COUNT, seed=100))
    return directory


@pytest.fixture
def create_large_simulator(data_directory, monkeypatch):
    """Return a factory of simulators whose next round is the second of training."""
    monkeypatch.setattr(job, "MIN_LARGE_BANK_COUNT", BANK_COUNT)
    monkeypatch.setattr(job, "LARGE_RUN_BYTES", 1)

    def create_simulator(is_masked=True, head="local"):
        settings = TrainingSettings(model="full", head=head, options={"legitimate_rows": LEGITIMATE_ROWS})
        simulator = Simulator(settings, data_directory, data_directory.parent / "cache", is_masked=is_masked)
        for _ in range(2):
            simulator.run_round(simulator.bank_ids)
        return simulator

    return create_simulator


def spy_on(module, name):
    return mock.patch.object(module, name, wraps=getattr(module, name))


def prepare_batches(simulator, bank_id, has_private_state=True):
    private_state = simulator.private_states[bank_id] if has_private_state else None
    simulator.clients[bank_id].prepare_batches(simulator.get_view(), private_state, SECRET)


def train_bank(simulator, bank_id):
    """Return each member's legitimate sample, and the number of selections during the round."""
    with spy_on(score_sampling, "thin_sample") as thin, spy_on(objective, "draw_training_rows") as draw:
        assert simulator.train_bank(bank_id, simulator.get_view())[0] is not None
    return [call.args[3] for call in draw.call_args_list], thin.call_count


@pytest.mark.parametrize("head", ["local", "global"])
def test_prepared_rows_serve_exactly_one_later_round(create_large_simulator, head):
    simulator = create_large_simulator(head=head)
    bank_id, *others = simulator.bank_ids
    prepare_batches(simulator, bank_id)
    simulator.run_round(others)
    (first, first_count), (second, second_count) = (train_bank(simulator, bank_id) for _ in range(2))
    assert (first_count, second_count) == (0, MEMBER_COUNT)
    assert len({sample.records.tobytes() for sample in (*first, *second)}) == 2 * MEMBER_COUNT
    for sample in (*first, *second):
        assert 0 < len(sample.records) <= score_sampling.KEPT_FACTOR * 2 * LEGITIMATE_ROWS + 1
        assert not sample.records["label"].any()
        assert not sample.records["is_stopping_row"].any()


def test_prepared_rows_outlast_a_new_page(create_large_simulator):
    simulator = create_large_simulator()
    client = simulator.clients[bank_id := simulator.bank_ids[0]]
    prepare_batches(simulator, bank_id)
    index = client._get_index()
    client._get_index = lambda: replace(index, pages=(index.train,))
    assert train_bank(simulator, bank_id)[1] == 0
    assert [page.path for page in client._opened_bank[1].train.pages] == [index.train.path]


@pytest.mark.parametrize(("prepared_share", "work_share"), [(1, 0.5), (0.5, 0.5), (0.5, 1)])
def test_a_slow_bank_prepares_and_uses_fewer_rows(create_large_simulator, prepared_share, work_share):
    simulator = create_large_simulator()
    client, view = simulator.clients[simulator.bank_ids[0]], simulator.get_view()
    client.prepare_batches(view, None, SECRET, prepared_share)
    with (
        spy_on(score_sampling, "compute_score_rates") as score,
        spy_on(objective, "draw_training_rows") as draw,
    ):
        client.train_masked(view, None, work_share, secret=SECRET)
    assert not score.called
    for sample in (call.args[3] for call in draw.call_args_list):
        assert len(sample.rows) == pytest.approx(score_sampling.KEPT_FACTOR * LEGITIMATE_ROWS, rel=0.2)
        assert sample.shares.sum() == pytest.approx(0.9, abs=0.2)


def test_rows_are_chosen_again_only_after_their_view_is_outdated(create_large_simulator):
    simulator, counts = create_large_simulator(), []
    bank_id, *others = simulator.bank_ids
    for _ in range(3):  # The views have 1, 2 and 3 steps.
        with spy_on(score_sampling, "thin_sample") as thin:
            prepare_batches(simulator, bank_id)
        counts.append(thin.call_count)
        simulator.run_round(others)
    assert counts == [MEMBER_COUNT, 0, MEMBER_COUNT]


@pytest.mark.parametrize(("has_private_state", "expected_count"), [(True, 0), (False, MEMBER_COUNT)])
def test_only_a_bank_without_a_recent_head_fits_one(
    create_large_simulator, has_private_state, expected_count
):
    simulator = create_large_simulator()
    with spy_on(score_sampling, "fit_private") as pilot_fit:
        prepare_batches(simulator, simulator.bank_ids[0], has_private_state)
    assert pilot_fit.call_count == expected_count


def test_a_numerical_error_leaves_the_choice_to_the_round(create_large_simulator):
    simulator = create_large_simulator()
    with mock.patch.object(score_sampling, "fit_private", side_effect=np.linalg.LinAlgError):
        prepare_batches(simulator, simulator.bank_ids[0], has_private_state=False)
    assert train_bank(simulator, simulator.bank_ids[0])[1] == MEMBER_COUNT


def test_an_unmasked_payload_does_not_depend_on_the_preparation(create_large_simulator):
    simulator = create_large_simulator(is_masked=False)
    bank_id, view = simulator.bank_ids[0], simulator.get_view()
    expected = simulator.train_bank(bank_id, view)
    prepare_batches(simulator, bank_id)
    assert simulator.train_bank(bank_id, view) == expected


def test_the_disagreement_of_a_round_gets_the_weights_of_the_selection(create_large_simulator):
    simulator = create_large_simulator()
    prepare_batches(simulator, simulator.bank_ids[0])
    with spy_on(fit, "measure_disagreement") as measure:
        train_bank(simulator, simulator.bank_ids[0])
    *_, labels, weights = measure.call_args.args
    assert np.ptp(weights[labels > 0]) == 0 < np.ptp(weights[labels == 0])


def test_weights_undo_a_selection_in_the_disagreement():
    """The bank's labels follow a feature that the shared logits ignore."""
    rng = np.random.default_rng(0)
    labels = np.repeat(np.float32([1, 0]), [4000, 40_000])
    features = rng.standard_normal((3, len(labels)), np.float32) + 2 * labels * np.float32([[1], [0], [0]])
    rates = np.where((labels > 0) | (features[0] > 1), 1, 0.1).astype(np.float32)
    kept = rng.random(len(labels)) < rates
    expected = measure_disagreement(features, features[1], labels)
    selected = features[:, kept], features[1, kept], labels[kept]
    assert measure_disagreement(*selected, 1 / rates[kept]) == pytest.approx(expected, abs=0.03)
    assert measure_disagreement(*selected) < expected - 0.1


@pytest.mark.parametrize("kept_labels", [[0], [1]])
def test_a_bank_with_one_label_prepares_and_trains(
    create_large_simulator, data_directory, tmp_path, kept_labels
):
    simulator = create_large_simulator()
    bank_id, schema = simulator.bank_ids[0], simulator.schema
    path = shutil.copytree(data_directory / bank_id, tmp_path / "bank") / "train.parquet"
    table = pq.read_table(path)
    pq.write_table(table.filter(np.isin(table[schema.label].to_numpy(), kept_labels)), path)
    simulator.clients[bank_id]._get_index = partial(open_index, path.parent, schema, tmp_path / "cache")
    prepare_batches(simulator, bank_id, has_private_state=False)
    samples, _ = train_bank(simulator, bank_id)
    assert [len(sample.records) > 0 for sample in samples] == MEMBER_COUNT * [kept_labels == [0]]
