"""The socket options that clients and servers share."""

import socket

from fallowmere.transport.wire import widen_receive_window


def test_accepted_connection_has_a_larger_buffer_and_delivers_a_single_byte():
    with socket.socket() as plain, widen_receive_window(socket.create_server(("127.0.0.1", 0))) as server:
        default_bytes = plain.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
        with socket.create_connection(server.getsockname()) as client, server.accept()[0] as accepted:
            assert accepted.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) > default_bytes
            accepted.settimeout(30)
            client.sendall(b"x")
            assert accepted.recv(100) == b"x"
