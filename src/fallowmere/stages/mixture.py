"""The evaluation's step that gives new shared trees their weight in the delivered model."""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from fallowmere.bilevel.arrays import create_scalar, get_scalar
from fallowmere.bilevel.default import restart
from fallowmere.bilevel.problem import FOREST, TREE_WEIGHT, Arrays
from fallowmere.stages.candidates import DELIVERED_FOREST, DELIVERED_TREE_WEIGHT, EMPTY, NEW_FOREST, has_array
from fallowmere.stages.paired_losses import PairedLosses

PRIOR_PROBABILITIES = np.array([0.15, 0.3, 0.3, 0.17, 0.08])  # Of no trees, and of each compared weight.
TREE_WEIGHT_METRIC, LACKS_BANKS_METRIC = "evaluation_tree_weight", "evaluation_lacks_banks"
TREE_GAIN_METRICS = "evaluation_tree_gain", "evaluation_tree_gain_low", "evaluation_tree_gain_high"
TEMPERATURE_SHARE, REJECTION_QUANTILE = 0.5, 0.5


def needs_new_forest(arrays: Arrays, figures: Mapping[str, float]) -> bool:
    """Return whether a run grows trees, given its evaluation's metrics.

    A kept parent keeps its trees. If the run cannot read them, it has only their weight, and replaces them.
    """
    is_frozen = restart.is_frozen(arrays) or LACKS_BANKS_METRIC in figures
    if not has_array(arrays, DELIVERED_FOREST):
        return not is_frozen or get_scalar(arrays, DELIVERED_TREE_WEIGHT, 0.0) > 0
    keeps_parent = figures.get("evaluation_has_parent") and figures["evaluation_share"] < 1
    return not is_frozen and not keeps_parent


def iterate_mixtures(network: Arrays, view: Arrays, tree_weights: Sequence[float]) -> Iterator[Arrays]:
    """Yield `network`, and its mixture with the view's NEW_FOREST under each of `tree_weights`."""
    yield network
    for weight in tree_weights:
        members = {FOREST: view[NEW_FOREST], TREE_WEIGHT: create_scalar(weight)} if NEW_FOREST in view else {}
        yield network | members


def choose_tree_weight(losses: PairedLosses, tree_weights: Sequence[float], present_share: float) -> float:
    """Return the posterior mean of the trees' weight, or 0 if the network alone is probably better.

    The lowest loss is not the best ranking: trees also gain by fitting false labels (journal/mixture.md).
    Banks that are absent cannot report what they would lose, so `present_share` scales the weight.
    """
    weights, totals = np.append(0, tree_weights), np.append(0, losses.differences)
    likelihoods = np.exp((totals.min() - totals) / (TEMPERATURE_SHARE * losses.temperature))
    weight = float(np.average(weights, weights=PRIOR_PROBABILITIES * likelihoods)) * min(present_share, 1)
    difference, standard_error = interpolate_loss(losses, tree_weights, weight)
    return weight if difference < REJECTION_QUANTILE * standard_error else 0.0


def interpolate_loss(
    losses: PairedLosses, tree_weights: Sequence[float], weight: float
) -> tuple[float, float]:
    """Return the difference from the network's loss at `weight`, and its standard error."""
    difference, standard_error = (
        float(np.interp(weight, (0, *tree_weights), (0, *values)))
        for values in (losses.differences, losses.standard_errors)
    )
    return difference, standard_error


def deliver_forest(arrays: Arrays, weight: float) -> Arrays:
    """Return the changes that deliver NEW_FOREST with `weight`, or no trees if that is 0."""
    forest = arrays[NEW_FOREST] if weight else EMPTY
    return {NEW_FOREST: EMPTY, DELIVERED_FOREST: forest, DELIVERED_TREE_WEIGHT: create_scalar(weight)}
