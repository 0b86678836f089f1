"""Loads what a run needs before its first round, so that no round waits for the compiler."""

import importlib

from fallowmere.codec.quantizer import COMPILED_KERNELS_MODULE
from fallowmere.data.schema import Schema
from fallowmere.training.settings import TrainingSettings


def load_codec_kernels(settings: TrainingSettings) -> None:
    """Compile the codec's kernels, or load them from numba's cache, if the run has large dense arrays."""
    if settings.model != "small" and (settings.model, settings.algorithm) != ("full", "default"):
        importlib.import_module(COMPILED_KERNELS_MODULE)


def load_model_kernels(settings: TrainingSettings, is_scoring: bool = True) -> None:
    """Compile the kernels with which a bank trains a built-in model and, with `is_scoring`, scores."""
    # Imported here because an aggregator needs no model.
    from fallowmere.models.kernels.dense import load_kernels
    from fallowmere.models.kernels.loader import load_kernel
    from fallowmere.models.kernels.target import detect_int8_target, detect_target

    if settings.model in ("small", "full"):
        load_kernels(is_exact=settings.algorithm != "default").compile_all(has_backward_pass=True)
        for name in ("likelihood", "table_sums"):
            load_kernel("row_code", name, detect_target(is_exact=True))
        if settings.algorithm == "default":
            for name in ("triangular_product", "row_moments"):
                load_kernel("product_code", name, detect_target(is_exact=True))
        if (settings.model, settings.algorithm) == ("full", "default") and (target := detect_int8_target()):
            load_kernel("dense_code", "forward_pass", target)
        if is_scoring:
            load_kernels(is_exact=True).compile_all(has_backward_pass=False)


def compile_kernels(settings: TrainingSettings, schema: Schema) -> None:
    """Load the model, the algorithm and their kernels before this process forks. Starts no thread."""
    # Imported here because an aggregator needs no model.
    from fallowmere.training.job import create_learner

    create_learner(settings, schema)
    load_codec_kernels(settings)
    # NumPy and numba import this on first use, which every forked bank would repeat.
    importlib.import_module("numpy.ma")
