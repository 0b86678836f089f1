"""Validation and formatting of the servers' hosts and ports."""

import ipaddress
import re
from typing import Annotated

import msgspec

Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]

# Patterns that rule out a DNS name in a certificate. The first match names the cause.
_HOST_PROBLEMS = {
    r"\A\Z": "is empty",
    r"://": "has a scheme; give only the DNS name or IP address",
    r"\s": "contains white space",
    r"/": "has a path or a prefix length; give only the DNS name or IP address",
    r"[\[\]]": "has brackets; write an IPv6 address without them",
    r"\A[^:]*:[0-9]+\Z": "has a port; set `port` instead",
    r":": "contains a colon but is not a valid IPv6 address",
    r"_": "contains an underscore, which a certificate's DNS name cannot; use an alias or the IP address",
    r"[^\x00-\x7f]": "contains a non-ASCII character; use the name's xn-- form",
    r"[^A-Za-z0-9.-]": "contains a character other than a letter, digit, hyphen or dot",
    r"\.\Z": "ends with a dot, which a certificate's DNS name cannot; remove the dot",
    r"(\A|\.)\.": "has an empty label: it starts with a dot or has two in a row",
    r"(\A|\.)-|-(\.|\Z)": "has a label that starts or ends with a hyphen",
    r"[^.]{64}": "has a label of more than 63 characters",
    r".{254}": "has more than 253 characters",
    r"(\A|\.)[0-9]+\Z": "ends with a number but is not a valid IPv4 address",
}


def format_address(host: str, port: int) -> str:
    """Return `host:port`, with brackets around an IPv6 address."""
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def parse_ip_address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    """Return `host` as an IP address, or None if it is not one."""
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


def find_host_problem(host: str) -> str | None:
    """Return why `host` cannot be a server's address, or None if it can."""
    if address := parse_ip_address(host):
        advice = "give the address at which other nodes reach the server, and set listen_host in node.toml"
        return f"is a wildcard address; {advice}" if address.is_unspecified else None
    return next((problem for pattern, problem in _HOST_PROBLEMS.items() if re.search(pattern, host)), None)
