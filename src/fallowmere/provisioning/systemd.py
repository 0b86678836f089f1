"""The systemd unit of each role. journal/systemd.md records the trial of these directives."""

from fallowmere.config import RunConfig
from fallowmere.errors import INPUT_ERROR_EXIT_CODE
from fallowmere.transport.identity import Role

MIN_UNPRIVILEGED_PORT = 1024

_UNIT_TEMPLATE = """\
[Unit]
Description=Fallowmere {role}
Wants=network-online.target
After=network-online.target time-sync.target
StartLimitIntervalSec=0

[Service]
Type=exec
User=fallowmere
ExecStart=/opt/fallowmere/bin/fallowmere {role} /etc/fallowmere/{role} {options}
StateDirectory=fallowmere/{role}
StateDirectoryMode=0700
# Compiled kernels and a downloaded etcd go to $HOME/.cache.
CacheDirectory=fallowmere
Environment=HOME=%C/fallowmere
Restart=on-failure
RestartSec=5
# `on-failure` counts this signal as a clean exit.
RestartForceExitStatus=SIGHUP
# Invalid configuration or data, which a restart does not correct.
RestartPreventExitStatus={input_error_exit_code}
KillMode=mixed
LimitNOFILE=65536
UMask=0077

# Not set: MemoryDenyWriteExecute, as kernels are compiled at run time; ProcSubset, as the boot id is read.
AmbientCapabilities={capabilities}
CapabilityBoundingSet={capabilities}
LockPersonality=yes
NoNewPrivileges=yes
PrivateDevices=yes
PrivateTmp=yes
ProtectClock=yes
ProtectControlGroups=yes
ProtectHome=read-only
ProtectHostname=yes
ProtectKernelLogs=yes
ProtectKernelModules=yes
ProtectKernelTunables=yes
ProtectProc=invisible
ProtectSystem=strict
RestrictAddressFamilies=AF_INET AF_INET6 AF_NETLINK AF_UNIX
RestrictNamespaces=yes
RestrictRealtime=yes
RestrictSUIDSGID=yes
SystemCallArchitectures=native
SystemCallErrorNumber=EPERM
SystemCallFilter=@system-service

[Install]
WantedBy=multi-user.target
"""


def format_unit(role: Role, run: RunConfig) -> str:
    """Return the content of `fallowmere-<role>.service`, with the capability that its ports need."""
    servers = {Role.COORDINATOR: run.coordinators, Role.AGGREGATOR: run.aggregators}.get(role, ())
    ports = [server.port for server in servers]
    if role is Role.COORDINATOR:
        ports += [min(server.etcd_client_port, server.etcd_peer_port) for server in run.coordinators]
    has_privileged_port = any(port < MIN_UNPRIVILEGED_PORT for port in ports)
    return _UNIT_TEMPLATE.format(
        role=role,
        options="--state-directory ${STATE_DIRECTORY}" + (" --follow" if role is Role.CLIENT else ""),
        input_error_exit_code=INPUT_ERROR_EXIT_CODE,
        capabilities="CAP_NET_BIND_SERVICE" if has_privileged_port else "",
    )
