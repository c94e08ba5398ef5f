"""Reaches the members of a local run's etcd, and their databases."""

import ssl
from pathlib import Path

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
