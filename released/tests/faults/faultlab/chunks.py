"""The stores' files, as docs/reference/formats.md names them, and ways to spoil them."""

import contextlib
from collections import defaultdict


def saved_files(stores):
    """Of a run that rests on its saved tick: {name: paths}, for the newest checkpoint and all archives."""
    copies = defaultdict(list)
    for store in stores:
        for path in store.disk.glob("store/*.chunk"):
            copies[path.name].append(path)
    newest = max(int(name.split("-")[1]) for name in copies if name.startswith("checkpoint"))
    return {name: copies[name] for name in sorted(copies) if name.startswith((f"checkpoint-{newest}-", "archive-"))}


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
