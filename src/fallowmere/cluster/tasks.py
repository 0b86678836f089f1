"""What the launcher asks the fork server's children to do."""

import msgspec

from fallowmere.transport.identity import Role


class PrepareTask(msgspec.Struct, frozen=True, tag=True):
    """Build the sample caches of `banks` and read their test tables, so that bad data is found first."""

    data_directory: str
    banks: list[str]


class NodeTask(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """Run the `index`th node from its bundle. The last four fields are set only in a run with faults.

    Attributes:
        is_single_machine: The whole cluster shares this machine, so banks get the lowest priority, and only
            one for each core scores at a time.
    """

    role: Role
    name: str
    index: int
    data_directory: str
    etcd_path: str
    is_single_machine: bool = True
    follows_runs: bool = False
    listen_host: str | None = None
    proxy: str | None = None
    report_address: str = ""
    reported_phases: frozenset[str] = frozenset()
