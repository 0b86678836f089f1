"""The error rates of the verdicts, and the coverage of the intervals, on simulated scores."""

import numpy as np
import pytest
from msgspec.structs import replace

from fallowmere.bilevel.default import monitor
from fallowmere.bilevel.problem import HeldOutScores
from fallowmere.monitoring.measurement import MAX_FALSE_ALARM_RATE, Basis, measure_banks
from fallowmere.monitoring.quality import assess_quality
from fallowmere.training.quality import compute_bank_quality
from fallowmere.training.settings import TrainingSettings
from tests.monitoring.observations import create_history, create_leader, create_observation, create_result

# The frauds and the legitimate rows of each bank.
CONSORTIA = {
    "uneven": [(1, 200)] * 8 + [(60, 2000), (150, 4000)],
    "few legitimate rows": [(6, 30)] * 10,
    "more frauds than legitimate rows": [(200, 100)] * 2,
    "even": [(25, 2000)] * 4,
}
OBSERVATION = create_observation(round_count=40)


def draw_rows(rng, fraud_count, legitimate_count, separation):
    labels = np.arange(fraud_count + legitimate_count) < fraud_count
    return labels, rng.standard_normal(len(labels)) + separation * labels


def draw_banks(rng, sizes, separation):
    return [compute_bank_quality(*draw_rows(rng, *size, separation)) for size in sizes]


def assess_banks(banks):
    result = replace(create_result(0, 0), banks=dict(enumerate(banks)), is_held_out=True)
    return assess_quality(create_observation(round_count=40, history=OBSERVATION.history, result=result))


def assess_rounds(rng, bank_count, separation):
    """Return the live quality of a fixed model at banks with 2 held-out frauds each."""
    rows = [draw_rows(rng, 2, 200, separation) for _ in range(bank_count)]
    state, metrics = monitor.initialize_monitor(), {}
    for number in range(1, 5):
        uploads = [
            monitor.report_scores(HeldOutScores(logits=logits, labels=labels, loss=1.0, weight=1.0), rng)
            for labels, logits in rows
        ]
        sums = {name: sum(upload[name] for upload in uploads) for name in uploads[0]}
        state, metrics[number] = monitor.update_monitor(state, sums)
    history = create_history(4, get_metrics=metrics.get)
    return assess_quality(create_observation(create_leader(), history=history))


@pytest.mark.parametrize("name", CONSORTIA)
def test_random_scores_rarely_pass_for_a_trained_model(name):
    rng, trial_count = np.random.default_rng(0), 1500
    verdicts = [assess_banks(draw_banks(rng, CONSORTIA[name], 0)).verdict for _ in range(trial_count)]
    assert verdicts.count("better_than_random") <= MAX_FALSE_ALARM_RATE * trial_count


def test_random_scores_rarely_pass_for_a_trained_model_during_training():
    rng, trial_count = np.random.default_rng(0), 400
    verdicts = [assess_rounds(rng, 40, 0).verdict for _ in range(trial_count)]
    assert verdicts.count("better_than_random") <= MAX_FALSE_ALARM_RATE * trial_count


def test_useful_model_is_recognized_and_close_to_random_at_no_bank():
    rng = np.random.default_rng(0)
    for _ in range(100):
        quality = assess_banks(draw_banks(rng, [(count, 200) for count in (1, 2, 3, 4) * 6], 2))
        assert quality.verdict == "better_than_random"
        assert "close to random" not in quality.explanation
        assert "That rests on 60 frauds (95% interval" in quality.explanation
        assert "24 banks with fewer than 20 scored frauds is unknown" in quality.explanation


def test_bank_with_enough_frauds_and_random_scores_is_named():
    rng = np.random.default_rng(0)
    banks = draw_banks(rng, [(300, 10_000)] * 3, 2) + draw_banks(rng, [(300, 10_000)], 0)
    assert "At 1 bank the model is close to random" in assess_banks(banks).explanation


def test_model_that_catches_a_tenth_is_rarely_called_untrained():
    rng = np.random.default_rng(0)
    verdicts = [assess_banks(draw_banks(rng, [(55, 3000)], 1.045)).verdict for _ in range(1000)]
    assert verdicts.count("untrained") <= 30


@pytest.mark.parametrize("name", CONSORTIA)
def test_references_are_what_random_scores_reach(name):
    rng = np.random.default_rng(0)
    trials = [measure_banks(draw_banks(rng, CONSORTIA[name], 0), Basis.TEST) for _ in range(500)]
    assert np.mean([trial.lift for trial in trials]) == pytest.approx(1, abs=0.15)
    assert np.mean([trial.recall / trial.random_recall for trial in trials]) == pytest.approx(1, abs=0.15)


@pytest.mark.parametrize("name", ["uneven", "even", "rounds"])
def test_intervals_cover_the_expected_figures(name):
    rng = np.random.default_rng(0)
    trials = [
        assess_rounds(rng, 20, 2) if name == "rounds" else assess_banks(draw_banks(rng, CONSORTIA[name], 2))
        for _ in range(300)
    ]
    for figure in ("average_precision", "recall"):
        expected = np.mean([getattr(trial.measurement, figure) for trial in trials])
        lows, highs = np.array([getattr(trial.measurement, f"{figure}_interval") for trial in trials]).T
        assert np.mean((lows <= expected) & (expected <= highs)) >= 0.92


def test_algorithm_without_a_live_measurement_is_named_as_the_cause():
    run = replace(OBSERVATION.run, training=TrainingSettings(algorithm="fedavg"))
    explanation = assess_quality(create_observation(create_leader(), run=run)).explanation
    assert explanation.startswith("The algorithm 'fedavg' does not measure it")
