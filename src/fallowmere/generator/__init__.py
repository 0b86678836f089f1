"""A synthetic consortium: transactions, fraud patterns and label noise (journal/synthetic-data.md)."""

from fallowmere.generator.settings import GeneratorSettings
from fallowmere.generator.writer import generate_data

__all__ = ["GeneratorSettings", "generate_data"]
