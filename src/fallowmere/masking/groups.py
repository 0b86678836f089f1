"""The earlier location of `fallowmere.protocol.groups`, for the benchmarks that still import it."""

from fallowmere.protocol.groups import GroupSelector, assign_groups, choose_group_size

__all__ = ["GroupSelector", "assign_groups", "choose_group_size"]
