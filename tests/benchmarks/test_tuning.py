"""The proposal and stopping rules of the baselines' search."""

import numpy as np
import pytest

from benchmarks.learning.storage import Dataset
from benchmarks.learning.tuning import (
    Search,
    Trial,
    decode_options,
    encode_options,
    is_promoted,
    propose_options,
    rank_trials,
)
from fallowmere.bilevel.registry import ALGORITHMS, parse_options


@pytest.mark.parametrize("head", ["global", "local"])
@pytest.mark.parametrize("algorithm", [name for name in ALGORITHMS if name != "default"])
def test_proposals_are_valid_options(algorithm, head):
    search = Search(Dataset(), algorithm, head)
    defaults = search.get_defaults()
    assert decode_options(list(defaults), encode_options(defaults)) == pytest.approx(defaults)
    for seed in range(20):
        options = propose_options(defaults, [], np.random.default_rng(seed))
        parsed = parse_options(search.algorithm, search.head, options)
        assert options != defaults
        assert {name: getattr(parsed, name) for name in options} == options


def test_search_follows_a_ridge_on_which_no_single_option_helps():
    def compute_score(options):
        local_step, server_step = np.log([options["local_step"], options["server_step"]])
        return -10 * abs(local_step + server_step) - abs(local_step - server_step - 6)

    defaults, rng = {"local_step": 1.0, "server_step": 1.0}, np.random.default_rng(0)
    trials = [Trial(defaults, [compute_score(defaults)])]
    for _ in range(200):
        options = propose_options(defaults, trials, rng)
        trials.append(Trial(options, [compute_score(options)]))
    assert rank_trials(trials)[0].get_score() > -1


def test_trial_is_compared_at_equal_length_with_those_that_ran_as_long():
    trials = 4 * [Trial({}, [0.9]), Trial({}, [0.1, 0.1, 0.9]), Trial({}, [0.2, 0.2, 0.9])]
    assert is_promoted(Trial({}, [0.2, 0.2]), trials)
    assert not is_promoted(Trial({}, [0.1, 0.1]), trials)
    assert not is_promoted(Trial({}, [0.15]), trials)


def test_one_lucky_trial_does_not_stop_the_next():
    assert is_promoted(Trial({}, [0.1]), [Trial({}, [0.9, 0.9])])
