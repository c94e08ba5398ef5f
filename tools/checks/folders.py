"""Gives each job its folder, in memory, so that neither the host's disk nor another job's writes can hold up a sync."""

import os
import random
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

# A cluster's files take 0.4 GB, and its processes more.
MEMORY_FOR_EACH_CORE = 3 << 29
# `test_valleys_120m` needs so many cores, and its three clusters may each have three checkpoints of 3 GB.
CORES_FOR_LARGEST_TEST, MEMORY_FOR_LARGEST_TEST = 16, 27 << 30
# Only what is written takes memory, and `discard` gives that back. The image goes when the last mount does.
MOUNT_EXT4 = """
truncate -s 64G "$0.image" && mkfs.ext4 -q -O ^has_journal,^resize_inode -N 500000 "$0.image" &&
  mount -o loop,discard,noinit_itable "$0.image" "$0" && rm "$0.image"
"""


def _new_folder(parent: Path, prefix: str = "") -> Path:
    """Its name holds no word or number, which a test could take for part of the message or the file that it is in."""
    while True:
        folder = parent / (prefix + "".join(random.choices("jqxz", k=8)))
        with suppress(FileExistsError):
            folder.mkdir(0o755)
            folder.chmod(0o755)  # whatever the umask
            return folder


def temporary_folder_in(folder: Path) -> Path:
    """Like /tmp, it is open to every user, since some tests act as another."""
    return folder / "tmp"


class Folders:
    """Without root, or the memory, they are on the disk. Threads may ask for folders at the same time."""

    def __init__(self, cores: int) -> None:
        needed = cores * MEMORY_FOR_EACH_CORE + (MEMORY_FOR_LARGEST_TEST if cores >= CORES_FOR_LARGEST_TEST else 0)
        self._has_room = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >= needed
        self._undoing = ExitStack()
        self._free_disks: list[Path] = []

    def __enter__(self) -> "Folders":
        self._root = _new_folder(Path(tempfile.gettempdir()), "tickgrid-")
        self._undoing.callback(shutil.rmtree, self._root, ignore_errors=True)
        mount = ["mount", "-t", "tmpfs", "-o", "mode=755", "tickgrid-tests", str(self._root)]
        self._is_in_memory = self._has_room and subprocess.run(mount, capture_output=True).returncode == 0
        if self._is_in_memory:
            # This takes the disks with it.
            self._undoing.callback(subprocess.call, ["umount", "--lazy", self._root])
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
            folder = _new_folder(parent)
            undoing.callback(shutil.rmtree, folder, ignore_errors=True)
            temporary_folder_in(folder).mkdir()
            temporary_folder_in(folder).chmod(0o1777)
            yield folder

    def _take_disk(self) -> Path:
        with suppress(IndexError):
            return self._free_disks.pop()
        disk = _new_folder(self._root)
        made = subprocess.run(["sh", "-c", MOUNT_EXT4, disk], capture_output=True, text=True)
        if made.returncode != 0:
            print(f"{disk} is a plain folder in memory: {made.stderr.strip()}")
        return disk
