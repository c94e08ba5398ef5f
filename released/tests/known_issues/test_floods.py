"""Before the handshake, nothing tells a client from a stranger at its own address."""

from contextlib import suppress

import pytest
import test_http_overload
from harness.local import private_address
from test_http_overload import connect, secured

operator = test_http_overload.operator


@pytest.fixture
def dead_address():
    return private_address()


@pytest.mark.xfail(shows=r"secured\(operator\)", strict=False, reason="an address has one share")
def test_a_flood_from_a_clients_own_address_does_not_shut_it_out(operator):
    for _ in range(20):
        for _ in range(200):
            with suppress(ConnectionError), connect(operator) as link:
                link.sendall(b"no handshake")
                link.recv(1)
        secured(operator).close()
