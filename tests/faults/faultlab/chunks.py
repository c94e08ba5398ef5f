"""The stores' files, as docs/reference/formats.md names them, and ways to spoil them."""

import contextlib
import re
import shutil
from collections import defaultdict


def listed_names(trial):
    """The files that the log lists, for the saved tick and as archives. A disk may also have some that a deposed leader
    was writing, which nobody needs or repairs. Shown stores without any file, `verify` names each listed one as lost.
    """
    bare_disks = [trial.folder / "bare" / store.name for store in trial.having("store")]
    for store, bare in zip(trial.having("store"), bare_disks):
        (bare / "store").mkdir(parents=True, exist_ok=True)
        shutil.copy(store.disk / "owner", bare)
    return sorted(set(re.findall(r"(?m)^lost: (\S+\.chunk)$", trial.verify(bare_disks).stdout)))


def names_on(stores):
    return {path.name for store in stores for path in store.disk.glob("store/*.chunk")}


def newest_entry(kind, names):
    """Of the files of checkpoints, or of archives. It is 0 if there is none."""
    return max((int(name.split("-")[1]) for name in names if name.startswith(kind)), default=0)


def copies_of(stores, names):
    """The paths of each file, by its name."""
    return {name: [path for store in stores if (path := store.disk / "store" / name).exists()] for name in names}


def holders(stores):
    """The stores that have each chunk of a checkpoint, by its name."""
    found = defaultdict(set)
    for store in stores:
        for path in store.disk.glob("store/checkpoint-*.chunk"):
            found[path.name].add(store)
    return found


def intact_copies(stores, name, content):
    count = 0
    for store in stores:
        with contextlib.suppress(FileNotFoundError):
            count += (store.disk / "store" / name).read_bytes() == content
    return count


def flip_a_bit(path, chance):
    content = bytearray(path.read_bytes())
    content[chance.randrange(48 if chance.random() < 0.3 else len(content)) % len(content)] ^= 1 << chance.randrange(8)
    path.write_bytes(content)


def cut_off(path, chance):
    content = path.read_bytes()
    path.write_bytes(content[: chance.choice((0, 20, len(content) // 2, len(content) - 1))])


def spoil(paths, chance):
    for path in paths:
        chance.choice((flip_a_bit, cut_off))(path, chance)
