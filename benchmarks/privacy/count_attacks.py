"""Estimates a bank's fraud count and rate from statistics of all its uploads.

The attacker knows the truth for four fifths of the banks, and fits a regression for the others.
"""

import numpy as np

from benchmarks.privacy.data import Tally

FOLD_COUNT = 5
MAX_SELECTED_FEATURE_COUNT = 6
MAX_LISTED_SIZE = 128
_QUANTILES = np.array([0, 0.1, 0.5, 0.9, 1])
_RIDGE = 1e-3
# Among thousands of features, a smaller gain than this is chance.
_MIN_ERROR_REDUCTION = 0.15


def describe_values(name: str, values: np.ndarray) -> dict[str, float]:
    """Return the norm of the vector `values`, and the count, sum and quantiles of each sign."""
    features = {f"{name} norm": float(np.linalg.norm(values))}
    for sign_name, magnitudes in (("positive", values[values > 0]), ("negative", -values[values < 0])):
        prefix = f"{name} {sign_name}"
        features |= {f"{prefix} count": len(magnitudes), f"{prefix} sum": float(magnitudes.sum())}
        if len(magnitudes):
            quantiles = np.sort(magnitudes)[(_QUANTILES * (len(magnitudes) - 1)).astype(np.intp)].tolist()
            features |= {
                f"{prefix} q{share}": value
                for share, value in zip(_QUANTILES.tolist(), quantiles, strict=True)
            }
            relative = magnitudes / magnitudes.max()
            features[f"{prefix} effective count"] = relative.sum() ** 2 / (relative**2).sum()
    return features


def describe_segment(name: str, segment: np.ndarray | Tally) -> dict[str, float]:
    """Return the features of one decoded segment. Each value of a short vector is a feature."""
    if not isinstance(segment, Tally):
        listed = segment if len(segment) <= MAX_LISTED_SIZE else ()
        return describe_values(name, segment) | {
            f"{name}[{index}]": value for index, value in enumerate(listed)
        }
    features = {f"{name} row count": len(segment.keys)} | describe_values(name, segment.sums.ravel())
    for index, column in enumerate(segment.sums.T[:4]):
        features |= describe_values(f"{name} column {index}", column)
    return features


def measure_estimates(features: list[dict[str, float]], truths: np.ndarray) -> dict[str, float | str]:
    """Return the quantiles of the factor by which estimates miss `truths`, with and without `features`."""
    names = sorted(set().union(*features))
    matrix = np.array([[entry.get(name, 0.0) for name in names] for entry in features])
    ordered = np.sort(matrix, axis=0)
    ranks = np.column_stack(
        [np.searchsorted(ordered[:, index], column) for index, column in enumerate(matrix.T)]
    )
    # A cubic in the rank fits any smooth monotone function of a feature.
    bases = (2 * ranks.T[:, :, None] / len(matrix) - 1) ** np.arange(1, 4)
    targets = np.log(truths)
    folds = np.arange(len(targets)) % FOLD_COUNT
    estimates, priors = np.zeros((2, len(targets)))
    for fold in range(FOLD_COUNT):
        is_known = folds != fold
        design, selected = _select_features(bases, targets, is_known)
        estimates[~is_known] = design[~is_known] @ _solve_ridge(design[is_known]) @ targets[is_known]
        priors[~is_known] = np.median(targets[is_known])
    factors, prior_factors = np.exp(np.abs([estimates - targets, priors - targets]))
    return {
        "median": float(np.median(factors)),
        "p90": float(np.quantile(factors, 0.9)),
        "median without uploads": float(np.median(prior_factors)),
        "p90 without uploads": float(np.quantile(prior_factors, 0.9)),
        "features": "; ".join(names[index] for index in selected),
    }


def _solve_ridge(design: np.ndarray) -> np.ndarray:
    """Return the matrix that maps targets to coefficients."""
    return np.linalg.solve(design.T @ design + _RIDGE * np.eye(design.shape[1]), design.T)


def _compute_validation_error(design: np.ndarray, targets: np.ndarray) -> float:
    """Return the mean squared leave-one-out error."""
    projection = design @ _solve_ridge(design)
    return float(np.mean(((targets - projection @ targets) / (1 - projection.diagonal())) ** 2))


def _select_features(
    bases: np.ndarray, targets: np.ndarray, is_known: np.ndarray
) -> tuple[np.ndarray, list[int]]:
    """Return the design matrix of all banks and its features, by forward selection on the known banks."""
    design, selected = np.ones((len(targets), 1)), []
    error = _compute_validation_error(design[is_known], targets[is_known])
    while len(selected) < MAX_SELECTED_FEATURE_COUNT:
        errors = [
            _compute_validation_error(np.hstack([design, basis])[is_known], targets[is_known])
            for basis in bases
        ]
        if min(errors) > (1 - _MIN_ERROR_REDUCTION) * error:
            break
        selected.append(int(np.argmin(errors)))
        design, error = np.hstack([design, bases[selected[-1]]]), min(errors)
    return design, selected
