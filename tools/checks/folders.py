"""Gives each job its folder, in memory, so that neither the host's disk nor another job's writes can hold up a sync."""

import itertools
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

# A cluster's files take 0.4 GB, and its processes more.
MEMORY_FOR_EACH_CORE = 3 << 29
# Only what is written takes memory, and `discard` gives that back. The image goes when the last mount does.
MOUNT_EXT4 = """
truncate -s 64G "$0.image" && mkfs.ext4 -q -O ^has_journal,^resize_inode -N 500000 "$0.image" &&
  mount -o loop,discard,noinit_itable "$0.image" "$0" && rm "$0.image"
"""


def temporary_folder_in(folder: Path) -> Path:
    """Like /tmp, it is open to every user, since some tests act as another."""
    return folder / "tmp"


class Folders:
    """Without root, or the memory, they are on the disk. Threads may ask for folders at the same time."""

    def __init__(self, cores: int) -> None:
        self._has_room = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >= cores * MEMORY_FOR_EACH_CORE
        self._undoing = ExitStack()
        self._numbers = itertools.count()
        self._free_disks: list[Path] = []

    def __enter__(self) -> "Folders":
        self._root = Path(tempfile.mkdtemp(prefix="tickgrid-tests-"))
        self._undoing.callback(shutil.rmtree, self._root, ignore_errors=True)
        self._root.chmod(0o755)
        mount = ["mount", "-t", "tmpfs", "-o", "mode=755", "tickgrid-tests", str(self._root)]
        self._is_in_memory = self._has_room and subprocess.run(mount, capture_output=True).returncode == 0
        if self._is_in_memory:
            # This takes the disks with it.
            self._undoing.callback(subprocess.run, ["umount", "--lazy", self._root])
        else:
            print("The tests' folders are on the disk, so a slow sync can fail a test.")
        return self

    def __exit__(self, *_: object) -> None:
        self._undoing.close()

    @contextmanager
    def new(self, on_own_disk: bool) -> Iterator[Path]:
        """A disk is an ext4 file system, which has the direct I/O, the page cache and the inodes that users have."""
        with ExitStack() as undoing:
            parent = self._root
            if on_own_disk and self._is_in_memory:
                parent = self._take_disk()
                undoing.callback(self._free_disks.append, parent)
            folder = Path(tempfile.mkdtemp(prefix="", dir=parent))
            undoing.callback(shutil.rmtree, folder, ignore_errors=True)
            folder.chmod(0o755)
            temporary_folder_in(folder).mkdir()
            temporary_folder_in(folder).chmod(0o1777)
            yield folder

    def _take_disk(self) -> Path:
        try:
            return self._free_disks.pop()
        except IndexError:
            disk = self._root / str(next(self._numbers))
        disk.mkdir()
        made = subprocess.run(["sh", "-c", MOUNT_EXT4, disk], capture_output=True, text=True)
        if made.returncode != 0:
            print(f"{disk} is a plain folder in memory: {made.stderr.strip()}")
        disk.chmod(0o755)
        return disk
