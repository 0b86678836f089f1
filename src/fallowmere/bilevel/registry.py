"""The algorithms that a run can select by name."""

from collections.abc import Callable, Mapping
from typing import Any

import msgspec

from fallowmere.bilevel.algorithm import Algorithm
from fallowmere.bilevel.baselines.fedbio import FedBiO, FedBiOAcc, FedBiOAccOptions, FedBiOOptions
from fallowmere.bilevel.baselines.fednest import FedNest, FedNestOptions
from fallowmere.bilevel.baselines.private_heads import PRIVATE_HEAD_DEFAULTS
from fallowmere.bilevel.baselines.simfbo import SimFBO, SimFBOOptions
from fallowmere.bilevel.baselines.single_level import (
    FedAdam,
    FedAdamOptions,
    FedAvg,
    FedAvgOptions,
    FineTuning,
    FineTuningOptions,
    TrustedOnly,
    TrustedOnlyOptions,
)
from fallowmere.bilevel.default import Fallowmere, FallowmereOptions
from fallowmere.bilevel.default.structure import Structure
from fallowmere.bilevel.default.version_one import REMOVED_OPTIONS
from fallowmere.bilevel.problem import HeadMode
from fallowmere.errors import InputError

ALGORITHMS: Mapping[str, tuple[Callable[[HeadMode, int, Any], Algorithm], type[msgspec.Struct]]] = {
    "default": (Fallowmere, FallowmereOptions),
    "fedbio": (FedBiO, FedBiOOptions),
    "fedbioacc": (FedBiOAcc, FedBiOAccOptions),
    "fednest": (FedNest, FedNestOptions),
    "simfbo": (SimFBO, SimFBOOptions),
    "fedavg": (FedAvg, FedAvgOptions),
    "fedadam": (FedAdam, FedAdamOptions),
    "fedadam-finetune": (FineTuning, FineTuningOptions),
    "trusted-only": (TrustedOnly, TrustedOnlyOptions),
}
"""Each algorithm's constructor and the type of its options."""

# Fine-tuning on the trusted rows overfits after about this many rounds.
FINE_TUNING_ROUNDS = 20
# With fewer banks, Adam's tuned embedding steps memorize their few frauds, and SimFBO's server step for
# private heads overfits or diverges (journal/baselines.md).
SMALL_CONSORTIUM_BANK_COUNT = 400
SMALL_CONSORTIUM_DEFAULTS = {
    "server_embedding_step": 0.0005,
    "finetuning_embedding_step": 0.0005,
    "server_scale": 3.0,
}
# These methods' server averages the banks' changes, so an embedding row that one bank reads moves by
# embedding_step over the cohort size. Below the tuned cohort size, it memorizes the trusted frauds.
TUNED_COHORT_SIZE = 30
COHORT_SCALED_ALGORITHMS = frozenset({"fedbio", "fedbioacc", "fednest"})


def list_size_dependent_options(name: str) -> set[str]:
    """Return the options that `complete_options` can set for the algorithm `name`."""
    return set(complete_options(name, {}, round_count=1, bank_count=1))


def complete_options(
    name: str, options: Mapping[str, Any], *, round_count: int, bank_count: int
) -> dict[str, Any]:
    """Return `options` with those defaults of the baselines that depend on the size of the run."""
    option_names = ALGORITHMS[name][1].__struct_fields__ if name in ALGORITHMS else ()
    defaults: dict[str, float] = {
        "pretraining_rounds": max(round_count - FINE_TUNING_ROUNDS, round_count // 2)
    }
    if bank_count < SMALL_CONSORTIUM_BANK_COUNT:
        defaults |= SMALL_CONSORTIUM_DEFAULTS
    if bank_count < TUNED_COHORT_SIZE and name in COHORT_SCALED_ALGORITHMS:
        tuned_step = msgspec.structs.asdict(parse_options(name, "local", {}))["embedding_step"]
        defaults["embedding_step"] = round(tuned_step * bank_count / TUNED_COHORT_SIZE, 3)
    return {key: value for key, value in defaults.items() if key in option_names} | dict(options)


def list_ignored_options(name: str, options: Mapping[str, object]) -> list[str]:
    """Return those of `options` that no longer exist, but are part of a stored run's job digest."""
    return sorted(options.keys() & REMOVED_OPTIONS) if name == "default" else []


def parse_options(name: str, head: HeadMode, options: Mapping[str, object]) -> msgspec.Struct:
    """Return all options of the algorithm `name`: `options`, and otherwise its defaults for `head`."""
    if name not in ALGORITHMS:
        raise InputError(f"unknown algorithm {name!r}; expected one of: {', '.join(ALGORITHMS)}")
    options_type = ALGORITHMS[name][1]
    defaults = PRIVATE_HEAD_DEFAULTS.get(name, {}) if head == "local" else {}
    ignored = list_ignored_options(name, options)
    options = {key: value for key, value in options.items() if key not in ignored}
    try:
        return msgspec.convert({**defaults, **options}, options_type)
    except msgspec.ValidationError as error:
        option_names = ", ".join(options_type.__struct_fields__)
        raise InputError(
            f"invalid option for algorithm {name!r}: {error} (options: {option_names})"
        ) from None


def create_algorithm(
    name: str,
    head: HeadMode,
    local_steps: int,
    options: Mapping[str, object],
    structure: Structure | None = None,
) -> Algorithm:
    """Return the algorithm `name`, with `options` in place of its defaults.

    Only the default algorithm reads `structure`.
    """
    parsed_options = parse_options(name, head, options)
    if isinstance(parsed_options, FallowmereOptions):
        return Fallowmere(head, local_steps, parsed_options, structure)
    return ALGORITHMS[name][0](head, local_steps, parsed_options)
