"""Reaches the members of a local run's etcd, their logs and their databases."""

import http.client
import os
import socket
import ssl
import struct
from pathlib import Path

from cluster import eventually
from harness.gateway import Gateway


class OwnersClient(Gateway):
    """Has the run's own credentials. `member` is an entry of processes.json."""

    def __init__(self, member, credentials=None):
        super().__init__(f"https://{member['address']}", timeout_s=1)
        self.own = Path(member["data_dir"]).parent / "credentials"
        self.presented = credentials or self.own

    def tls(self):
        context = ssl.create_default_context(cafile=self.own / "authority.pem")
        context.load_cert_chain(self.presented / "member.pem", self.presented / "member.key")
        return context


class SocketClient(OwnersClient):
    """Dials the member's own socket, as the coordinators do, and so is served while `up` is frozen."""

    def __init__(self, member):
        super().__init__(member)
        self.socket_file = self.own.with_name(f"peer-{member['id']}-clients:0")

    def connect(self):
        connection = http.client.HTTPConnection("127.0.0.1")
        # The socket's path may be too long for an address.
        file = os.open(self.socket_file, os.O_PATH)
        with socket.socket(socket.AF_UNIX) as link:
            try:
                link.settimeout(self.timeout_s)
                link.connect(f"/proc/self/fd/{file}")
            finally:
                os.close(file)
            connection.sock = self.tls().wrap_socket(link, server_hostname="127.0.0.1")
        return connection


def take_varints(contents, at, count):
    values = []
    for _ in range(count):
        size = next(size for size in range(1, 11) if contents[at + size - 1] < 0x80)
        values.append(sum((byte & 0x7F) << 7 * place for place, byte in enumerate(contents[at : at + size])))
        at += size
    return values


def log_in(folder):
    return max(Path(folder).glob("member/wal/*.wal"))


def last_entry(folder):
    """The term and index of the last entry in a member's write-ahead log, and where it ends."""
    with open(log_in(folder), "rb") as log:
        contents, frame = log.read(16 << 20) + bytes(8), 0
    while word := struct.unpack_from("<Q", contents, frame)[0]:
        record, frame = frame + 8, frame + 8 + (word & (1 << 56) - 1) + (word >> 56 & 7)
        if contents.startswith(b"\x08\x02", record):
            last, end = record, frame
    *_, term, _, index = take_varints(contents, last, 12)
    return (term, index), end


def await_caught_up(folder, folders):
    """Until this member's log has all that is committed by now. Any two of three commit without waiting for it."""
    longest = max(last_entry(each)[0] for each in folders)
    eventually("its log to catch up", lambda: last_entry(folder)[0] >= longest)


def await_rewritten(files, times=1):
    for _ in range(times):
        for file, before in [(file, file.read_bytes()) for file in files]:
            eventually(f"another {file.name}", lambda: file.read_bytes() != before)


def await_seated(folders):
    """Until each member's supervisor has seen it serve, as a voter, and remembers its disk."""
    stamps = [Path(folder) / "stamp" for folder in folders]
    for stamp in stamps:
        eventually("a voter", lambda: stamp.exists() and not stamp.with_name("joining").exists())
    await_rewritten(stamps)


def database_of(etcd_folder):
    return Path(etcd_folder) / "member" / "snap" / "db"


def flip_a_bit_after(etcd_folder, marker, offset=0, bit=0):
    """In every place where the member's database has `marker`, since old pages hold copies. Returns how many."""
    with open(database_of(etcd_folder), "r+b", buffering=0) as database:
        contents, end, count = database.read(), 0, 0
        while (start := contents.find(marker, end)) >= 0:
            end, count = start + len(marker), count + 1
            database.seek(end + offset)
            database.write(bytes([contents[end + offset] ^ 1 << bit]))
    return count
