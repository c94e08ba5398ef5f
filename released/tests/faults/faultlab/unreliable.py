"""Builds and drives unreliable.c. It does not reach etcd, which makes its system calls without libc."""

import subprocess
from pathlib import Path


class Unreliable:
    def __init__(self, folder, setting):
        library = folder / "unreliable.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c")], check=True)
        self.link = folder / setting
        self.environment = {"LD_PRELOAD": library, setting: self.link}

    def set(self, value):
        fresh = self.link.with_suffix(".new")
        fresh.symlink_to(str(value))
        fresh.rename(self.link)
