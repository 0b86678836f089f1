"""Chooses the leading replica. Only progress depends on this: the epoch fences a wrong choice."""
