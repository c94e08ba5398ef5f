"""A real file system, which can lose power."""

import contextlib
import fcntl
import os
import struct
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


class Volume:
    def __init__(self, home: Path) -> None:
        self.folder, self._image = home / "mounted", home / "image"

    def create(self) -> bool:
        script = 'mkdir "$1" && truncate -s 4G "$0" && mkfs.ext4 -q "$0" && mount -o loop "$0" "$1"'
        return subprocess.run(["sh", "-c", script, self._image, self.folder]).returncode == 0

    def lose_power(self) -> None:
        """Drops all that has not been synced. It returns as a copy, since other namespaces may hold the old mount."""
        root = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(root)
        script = 'umount -l "$1" && cp --sparse=always "$0" "$0.new" && mv "$0.new" "$0" && mount -o loop "$0" "$1"'
        subprocess.run(["sh", "-c", script, self._image, self.folder], check=True)


@contextlib.contextmanager
def volume() -> Iterator[Volume]:
    with tempfile.TemporaryDirectory(prefix="tickgrid-volume-") as home:
        mounted = Volume(Path(home))
        if not mounted.create():
            pytest.skip("this needs root, mkfs.ext4 and a loop device")
        try:
            yield mounted
        finally:
            subprocess.run(["umount", "-l", mounted.folder])
