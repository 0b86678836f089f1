"""Warnings to a bank that would otherwise repeat in every round."""

import logging
from functools import cache

_logger = logging.getLogger(__name__)


@cache
def warn_once(message: str) -> None:
    """Log `message`, unless this process has logged it before."""
    _logger.warning(message)
