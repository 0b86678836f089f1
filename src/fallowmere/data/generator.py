"""The earlier name of `fallowmere.generator`, under which the documents of bf1bf5d name `truth`."""

import sys

from fallowmere.generator import GeneratorSettings, generate_data, truth

__all__ = ["GeneratorSettings", "generate_data", "truth"]

sys.modules[f"{__name__}.truth"] = truth
