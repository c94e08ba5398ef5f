"""Neither a crowd of members nor another user of the machine keeps a member out of a links' port."""

import os
import socket
import ssl
import subprocess
from contextlib import ExitStack

import pytest
from cluster import TIMEOUT_S, TINY
from machines import BASE_PORT, machine_name
from test_other_users import NOBODY

GATEWAY_LINKS, COORDINATOR_LINKS, STORE_LINKS = 1, 2, 3
# Dials the address in its argument for as long as it lives. It prints a line once the port has begun to refuse it.
FLOOD = """
import contextlib, itertools, socket, ssl, struct, sys
host, port = sys.argv[1].split(":")
sent = ssl.MemoryBIO()
with contextlib.suppress(ssl.SSLWantReadError):
    ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).wrap_bio(ssl.MemoryBIO(), sent, server_hostname="any").do_handshake()
hello, refusals = sent.read(), itertools.count(1)
while True:
    links = [socket.create_connection((host, int(port))) for _ in range(100)]
    for link in links:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        with contextlib.suppress(OSError):
            link.sendall(hello)
    for link in links:
        answer = b""
        with link, contextlib.suppress(OSError):
            answer = link.recv(1)
        if not answer and next(refusals) == 100:
            print("refused", flush=True)
"""


def member_tls(credentials):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(credentials / "member.pem", credentials / "member.key")
    return context


def is_answered(link):
    link.sendall(b"tickgrid 0\n")
    return link.recv(512).startswith(b"tickgrid ")


def test_the_ports_that_all_workers_dial_keep_hundreds_of_handshakes(machines):
    cluster = machines(TINY, 3, tick_ms=1000, coordinators=machine_name(0))
    cluster.start(0, 1, 2)
    cluster.await_tick(0)
    tls = member_tls(cluster.credentials)
    for offset in (GATEWAY_LINKS, COORDINATOR_LINKS, STORE_LINKS):
        with ExitStack() as stack:

            def shake_hands(source):
                plain = socket.create_connection((machine_name(0), BASE_PORT + offset), TIMEOUT_S, (source, 0))
                return stack.enter_context(tls.wrap_socket(plain))

            # A handshake counts until the hello has come, and one byte begins one.
            slow = shake_hands("127.0.67.1")
            for number in range(250):
                address, source = (machine_name(0), BASE_PORT + offset), (f"127.0.68.{number + 1}", 0)
                stack.enter_context(socket.create_connection(address, TIMEOUT_S, source)).sendall(b"\x16")
            assert is_answered(shake_hands("127.0.67.2"))
            assert is_answered(slow), offset


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_another_user_cannot_use_up_the_share_of_the_owners_address(up):
    cluster = up(TINY, 1, tick_ms=0, ticks=5, stay=True)
    cluster.await_state("finished")
    address = cluster.processes("store")[0]["address"]
    host, port = address.split(":")
    tls = member_tls(next(cluster.run_dir.glob("etcd/**/member.pem")).parent)
    command = ["/usr/bin/python3", "-c", FLOOD, address]
    with subprocess.Popen(command, user=NOBODY, cwd="/", stdout=subprocess.PIPE) as flood:
        try:
            assert flood.stdout.readline() == b"refused\n"
            for _ in range(20):
                with tls.wrap_socket(socket.create_connection((host, int(port)), TIMEOUT_S)) as link:
                    assert is_answered(link)
        finally:
            flood.kill()
