"""The address family on which a server listens follows the addresses of its host name."""

import socket
from unittest import mock

import pytest

from fallowmere.transport.server import _bind_socket


@pytest.mark.parametrize(
    ("families", "expected"),
    [([socket.AF_INET6], socket.AF_INET6), ([socket.AF_INET6, socket.AF_INET], socket.AF_INET)],
)
def test_host_name_uses_ipv6_only_without_an_ipv4_address(families, expected):
    addresses = [(family, socket.SOCK_STREAM, 0, "", ()) for family in families]
    with (
        mock.patch.object(socket, "getaddrinfo", return_value=addresses),
        mock.patch.object(socket, "create_server") as create_server,
    ):
        _bind_socket("server.test", 7000)
    assert create_server.call_args.kwargs["family"] == expected
