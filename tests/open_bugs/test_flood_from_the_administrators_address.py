"""A stranger at the administrator's address cannot close that login."""

import contextlib
import resource
import socket

import pytest
from lab import System

TLS_REQUEST = bytes([0, 0, 0, 8, 0x04, 0xD2, 0x16, 0x2F])
KERBEROS_REQUEST = TLS_REQUEST[:-1] + b"\x30"


def is_declined(connection, request):
    with contextlib.suppress(ConnectionError):
        connection.sendall(request)
        return connection.recv(1) == b"N"
    return False


# Nothing tells the two apart before they name a user.
@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_slow_login_outlives_a_flood_of_others_that_get_as_far():
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with System(workers=2) as system, system.connect() as session, contextlib.ExitStack() as stack:
        address, logins = (session.info.host, session.info.port), []
        for _ in range(2100):
            logins.append(stack.enter_context(socket.create_connection(address)))
            is_declined(logins[-1], TLS_REQUEST)
        assert is_declined(logins[0], KERBEROS_REQUEST)
